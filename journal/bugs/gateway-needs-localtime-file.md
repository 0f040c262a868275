# A gateway would not start without /etc/localtime

**Found by** a model that reran a fault script, whose machines have a bare `/etc`.

**How it showed.** A gateway with `--mqtt` exited with `the zone "localtime" is not UTC`.

**Cause.** A guard against unknown zone names demanded a file for each, even for the machine's own zone.

**Fix.** That name needs no file.

**Test.** `TimeParser.TheMachinesOwnZoneNeedsNoFile`

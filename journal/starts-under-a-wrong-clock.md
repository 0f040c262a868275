# Starts under a wrong clock

## The problem

Replicas and a gateway that all started 10 minutes ahead made the rounds up to that time final within seconds, and true readings were then late.
[An earlier entry](bugs/restart-with-clocks-ahead.md) called this unfixable, since a power cut of that length leaves the same disks and clocks.
It dismissed each piece of evidence because that alone does not decide every case. Together they decide most, and the two mistakes do not cost the same:
a needless wait delays finality, and a wrong belief loses readings until the true time gets there.

## The evidence

| evidence | decides | use |
| --- | --- | --- |
| The steady clock, with the boot id | every restart without a boot | The leap is known exactly, as if the process had run on. |
| The other replicas' settled times | a boot or a lost disk of a minority | The median. The maximum would let one empty replica end the others' doubt. |
| The kernel's word that a time server keeps the clock | a boot of all, on most sites | It ends the doubt at once after a boot. Against the steady clock it only caps the wait at 10 minutes, since a server can be wrong. |
| Devices that stamp the old time | sites with such devices | They already prolonged a gateway's wait without limit. |
| The time that the leap has lasted | nothing, but lets a server or a person correct it | A tenth of the leap, up to a day. |

A stamp that agrees with the new time does not end this wait. Telegraf on the gateway's machine has the same wrong clock.

## Who goes by it

Telling gateways the leap in their grants took the test from 604 final rounds to none ahead of the true time. By itself it left `grove send` under the same wrong clock
closing 601, since the ledger judged leaps by each entry's wall clock. So an entry now also says how much of its time is in doubt, which makes format 7.
Such a sender's readings are saved as provisional, like any that are ahead of the collector.

## Options not taken

- **Never believe without a time server.** An isolated site would need a person after each power cut.
- **A fixed 10 minutes.** A clock that is a year ahead would then close a year before anybody has looked. With the tenth, a cut of 8 hours costs 48 minutes of provisional results.
- **The time of the log's last entry, instead of a file.** It is by the wall clock, so a second restart under the wrong clock would believe it.
- **Stamp entries with the settled time.** Gateways take the present from that stamp, so they would refuse timely readings after a true power cut.
- **`systemd-time-wait-sync` for the units.** It waits for ever with no server. They are only ordered after `time-sync.target`.

## Wrong guesses

The settled time used to follow a step back at once. A machine that boots in 1970 and is then set would have met a leap of decades, so steps back now have to last too.
Sending it as a trailing field of the bulletin failed, since the fields before it are optional. So replicas of this release and earlier ones cannot read each other's bulletins.
Grants told senders the settled round, from which they also measure their horizon. After a true outage of 6 days at 40 rounds a second, every reading was refused.
A grant's round is now at most half a horizon behind the clocks.

## What is left

- After a boot of most replicas, a clock that stays wrong for the whole wait is believed, unless a device stamps the true time. So is a wrong time server, at once.
  Replicas that are all new or restored have no stored time.
- A gateway that starts during the wait begins its own, and does not end it when the replicas do. The status shows both.

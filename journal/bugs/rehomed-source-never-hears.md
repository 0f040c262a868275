# A source never heard of its new relay

**Found by** a model that tested the core.

**How it showed.** An edit gave a segment another relay. `grove send` dialled the old one for ever, and 200 readings got no
verdict.

**Cause.** A feed read its segment's relays and addresses only at its start.

**Fix.** While no relay answers it, a feed looks every 2 s whether the campus or the settings in its directory have changed, and
takes the new relays and addresses.

**Cost.** Two `stat` calls for each unserved segment every 2 s.

**Left.** A source with a copy of the directory waits until that is renewed. It has no token for the API, and the old relay may be
dead.

**Test.** `test_a_sender_follows_its_segment_to_another_relay`

# A gateway missed a change of relay

**Found by** a model that tested the gateway.

**How it showed.** An edit gave a segment another relay. A gateway with its own directory dialled the old one for ever, and none
of 100 acknowledged readings counted.

**Cause.** It asked the API for the campus only when a relay had told it of an edit, and took addresses only from the segment's
settings.

**Fix.** A link that no relay serves asks too. A relay that the settings lack is dialled at its address in the campus, with the
key generation from there. A lab has its addresses in the relays' own settings instead.

**Cost.** A cut-off gateway fetches the campus every 5 to 60 s.

**Left.** A copy of a lab's directory must still be renewed for a relay that is newer than the copy, or behind kernel links.

**Test.** `test_gateway_new_relay.py`, for a lab and for stated addresses.

# Open faults of edits and clocks

Models found these, and a model weighed each fix by reading the code. None was built. Each has an expected failure, and none loses an acknowledged reading.

| fault | the fix, and what stands against it | test |
| --- | --- | --- |
| A sensor is added and changed before its gateway hears of it, and its readings from between are refused. | The collector would offer a seat for the retired id. Stored logs have reports that want retired ids, so they would replay differently. | `test_a_reading_counts_between_two_edits_that_its_gateway_missed` |
| A silent API makes a broker's untimed readings up to 2 s late. | Without the wait, an added sensor's first readings are dropped. Ending it with the round does the same where rounds are short. Reading on and dating each piece is the fix, but wills, absences and seals all take a burst's time for the present. | `test_a_silent_api_delays_no_untimed_reading` |
| A gateway without the API gets no edit. | The campus would travel over the relays, in pieces and under flow control, which is a new protocol. Answering 503 for unknown names would block writers that have other fields. | `test_a_gateway_without_the_api_follows_an_edit` |
| A stated replay of half the sensors stays provisional. | The ledger would have to store that a lease is a replay. | `test_a_stated_replay_of_half_the_sensors_becomes_final` |
| A held value gets no success in the last round of its former metric. | One value would have to be in two metrics. It is kept, and success is withheld. | `test_a_held_value_counts_in_the_round_in_which_its_metric_changes` |
| A flipped bit in `clock` holds a lone replica's rounds. | The file needs a checksum, which is a new format. Its modification time is no check: a time far behind that is also what a true leap leaves. A time that is ahead deletes nothing, since retention takes the earlier clock. | `test_a_flipped_bit_in_the_clock_file_holds_no_round` |
| In a move between running gateways, both refuse a broker's readings if the old one gets the edit first. Each hears of it within 3 s. | The old one would count on until the collector says that a successor wants the sensor. But its slice does not tell a move from a removal, and its names change with the edit. Delaying its edit stalls its broker, and does not help an edit that moves sensors both ways. Pushing the news would only narrow the gap. | `test_a_move_between_running_gateways_drops_no_timed_reading` |
| After a split, the old gateway refuses late readings of the segment that it lost. | It would keep that segment's names and lease for the lateness. Its new bundle may lack the key, and the successor's rows, which have the same ids, would wait. | `test_a_late_reading_counts_after_a_split` |

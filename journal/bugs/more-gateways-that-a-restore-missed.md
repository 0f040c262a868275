# More gateways that a restore missed

A model found these, as a tester. In each, acknowledged readings were missing from final rounds.

| case | cause | fix | test |
| --- | --- | --- | --- |
| A host had left for good after the backup, and had then joined its successor. | Nothing read the journal that it had put aside. | A [courier](a-restore-lost-what-a-retired-gateway-had-delivered.md) delivers any copy whose leases are closed, unless a member still has that journal. | `test_a_host_that_has_joined_its_successor_sends_its_former_journal_again` |
| The same, through a restore with no log and then one with. | The second believed a roster that the first had never confirmed, and dismissed the courier. | The note lists no hosts for a journal that only a courier has spoken for. | the same |
| An older backup was restored by mistake, and then the newer. | The note of the replaced log was dated by the older backup, and so dropped. | It is dated by the logs that were put aside. | `test_a_restore_of_the_wrong_backup_forgets_no_gateway` |
| The edit that was applied again removed a gateway's only segment. | The check assumed a detour. | That edit is refused until the gateway has handed over again. | `test_a_gateways_only_segment_stays_until_it_has_delivered_again` |
| A sensor was out of the backup's campus, and had come back. | Its former id stood for it, though nobody awaited that. | Only an id that was in service does. | `GateTest.ASensorThatWasOutOfTheBackupsCampusIsAwaitedWhenItReturns` |
| A segment was added at an existing relay, and `grove apply` came late. | The backup's sources opened the gate. | [Only a person does](a-restore-without-a-log-opened-its-gate-unasked.md), and the status asks for the edit first. | those of the gate |
| One of three disks was left, and another replica led first. | The same, since only the first leader's note is logged. | The same. The survivor's note is still not used then, so the status cannot name that gateway. | those of the gate |

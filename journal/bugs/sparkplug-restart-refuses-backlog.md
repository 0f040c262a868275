# Sparkplug restart refuses backlog

**Found by** a model that tested the connectors.

**How it showed.** Each clean restart refused the node's whole backlog.

**Cause.** A stopping gateway read messages at QoS 0 into scratch. Later work also ended every birth at QoS 0 with its connection.

**Fix.** It takes such messages until the broker hangs up, and notes a clean leave. The birth then holds if the next message is in sequence, and its time shows that it was queued. The note is withdrawn before the next connection. **Cost:** a stop waits up to 3 s for the brokers. A handover still ends such births.

**Test.** `test_a_clean_restart_keeps_a_sparkplug_backlog_at_qos_0`, `SparkplugHost.ABirthAtQos0OutlastsOnlyACleanLeaveWithAQueue`

# Hosts with different options left sensors unserved

- **Found by** a model, as a tester.
- **Showed as** a segment that nobody served after two gateways had swapped theirs 15 s apart, and hosts that served the `--sensors` of whichever led.
- **Cause.** Hosts were compared only when they met.
- **Fix.** They tell each other their names and choices. One with more sensors leads. One that shares nothing with its primary leaves, once that has all its records. For the other cases the status names the difference.
- **Weighed.** Serving the union of the choices. The primary may lack the inputs and keys of the other's sensors, and would seal their rounds.
- **Left.** Hosts of which each has a sensor that the other lacks, if they share a name or another sensor.
- **Weighed again, and not built.** A union only within segments whose keys the primary has. Its seats would depend on which standby is connected, so they would end at each of that one's restarts,
  and a primary whose filters miss the other's topics would seal those rounds empty. Today such readings get no success, and the status names the hosts.
- **Test.** `test_hosts_options.py`.

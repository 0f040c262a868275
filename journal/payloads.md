# Reading what devices say

## The problem

0.2.0 passed each field on alone, as a device, a field and a number. So `"TempUnit": "F"`, `Quality="BadSensorFailure"` and a
`last_seen` three days old were each refused as an unknown sensor, while the value beside them was counted. Twelve small inputs in
the shapes of Tasmota, Shelly, Zigbee2MQTT, The Things Network, Home Assistant and OPC UA gave a wrong sum, a wrong round or a wrong status.

## Conventions, and then mappings

| option | why not, or why |
| --- | --- |
| only mappings | Simple, but whoever has not written one still gets a mean of Celsius and Fahrenheit, with no sign. |
| recognize each product by its shape | Five products today, and nothing for the sixth. |
| conventional keys, which a mapping replaces | Chosen. Devices agree on the words far more than on the shapes. |

These were reasoned, and only the last was built. Lines and JSON both become one flat `Message`, so the rules exist once.

Where a convention could err either way, it errs loudly. `zone_f` may be Fahrenheit or the sixth zone, and `quality=0` is good in
OPC UA and bad in classic OPC: both are refused, with the setting that decides. The price is that some input which 0.2.0 counted
rightly now needs a mapping.

Zigbee2MQTT passes on a device's `temperature_unit`, which sets its display while the value stays in Celsius. The first version
converted such a 21 to -6.11. Now `fahrenheit` beside a `linkquality` is refused, and the cause names the ready mapping. A setup that
filters `linkquality` out is still misread without that mapping.

## The status of a write

A 400 for every refused field made Home Assistant's lines fail for their `friendly_name_str`. Always answering 204 would hide a
misspelt sensor from someone trying curl. So the unit is the line: one with nothing usable is a partial write.

## Backslashes

The first version followed InfluxDB's decoder, where a backslash escapes a separator even after another backslash. Debian's Python
client then failed the new test: it writes a tag that ends in a backslash as `C:\\,sensor=hall`, which 0.2.0 had read as the client
meant. The two readings differ in whether a bare `=` lands inside a tag's value, and that now decides.

## JSON

nlohmann's parser builds strings for every key, and fails a whole message for one `nan`, which firmware prints for an
unplugged probe. simdjson's On-Demand interface gives each number as its raw text and judges none, which is both exact and
tolerant. RapidJSON was not tried.

## Speed

Keys are classified on every line, with no cache: a table by their last two letters leaves none or one word to compare for most.
`bench/gateway/parse_rate.cpp`, on a machine at a load average of 23 to 30, one run each:

| version | million lines/s, one timestamp | each its own |
| --- | --- | --- |
| first | 6.6 | 5.3 |
| names outside the hash table, the scanner inlined, offers reserved | 7.6 | 6.6 |

The guess was that scanning would cost most. The look-up of the name did, and still takes 29% against the scanner's 23%.
Exact conversion uses big integers, and makes a line about five times as slow.

One rough run beside victoria-metrics 1.79.5, unpinned and at a load average of 27: four Python senders, requests of 5,000 lines,
2,400 sensors, and two passes of 960,000 lines each. A pass lasts under half a second, so this is no benchmark.

| | million lines/s | processor time a line |
| --- | --- | --- |
| the gateway, with `--verdicts none` | 5.7, 6.7 | 0.43, 0.40 µs |
| victoria-metrics | 2.8, 5.5 | 4.2, 1.9 µs |

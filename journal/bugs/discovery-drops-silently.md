# Discovery left things out in silence

**Found by** a model, as a tester.

**How it showed.** A busy device's points had no names or units. With `--devices`, a given address was passed over. With `--bacnet 0.0.0.0`, no device was found beside an uplink.

**Cause.** Failures of details were ignored. An unknown number was compared with the range. Linux sends to 255.255.255.255 only by the default route.

**Fix.** Such points are left out, and the device is named. The range is checked once the device has told its number. A Who-Is goes to each network's own broadcast address, as they are at that moment.

**Test.** `test_bacnet_networks.py`

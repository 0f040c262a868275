# Tasmota export energy unit

**Found by** a model that tested the connectors.

**How it showed.** Several fields were saved 1,000 times too small.

**Cause.** The ready mappings lacked their units.

**Fix.** They have the fields of tariffs, import, export, phases, and apparent and reactive power. Tasmota's were compared with the table in its Home Assistant library, hatasmota, as far as that goes; the others with no maker's document. **Left:** a field that no mapping knows is still taken to be in its metric's unit.

**Test.** `PayloadUnits.ReadyMappingsKnowEnergyAndPower`

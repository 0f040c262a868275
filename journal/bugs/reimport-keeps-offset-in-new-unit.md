# A second import kept an offset in a new unit

**Found by** a model, as a tester.

**How it showed.** An offset of -2 °C became one of -2 °F. Bands did the same.

**Cause.** A field with no column was kept, whatever the unit.

**Fix.** The import stops and names the column. To convert would be a guess, since the old unit may have been the mistake.

**Test.** `test_import_units.py`

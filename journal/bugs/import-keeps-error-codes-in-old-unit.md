# A second import kept error codes in the old unit

**Found by** a model that tested the clients.

**How it showed.** A list without the column `error_codes` changed a metric from °C to °F, and the code 85 stayed. It then stood for 85 °F, a true value.

**Cause.** The merge keeps what the lists have no column for. It checked the unit only for `offset` and `bands`.

**Fix.** It stops for `error_codes` too, and asks for the column. Converting would be wrong for a code such as -9999.

**Test.** `test_another_import_keeps_no_error_codes_in_a_former_unit`.

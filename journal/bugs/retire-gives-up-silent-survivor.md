# A retirement gave up a survivor that had fallen silent

- **Found by** a model, as a tester.
- **How it showed.** It was a known issue.
- **Cause.** A waiting member was remembered for under 10 s.
- **Fix.** The leader remembers it until its journal moves or gets another roster.
- **Cost.** If that copy is lost too, the command must be run twice.
- **Test.** `test_the_copy_that_is_left_is_kept_though_it_falls_silent`

# A segment was removed under an offer

- **Found by** a model, as a tester.
- **How it showed.** 10 acknowledged readings were never delivered, and no round became final.
- **Cause.** Only leases kept an edit from removing a segment.
- **Fix.** Offers do too.
- **Cost.** None.
- **Test.** `the script only`

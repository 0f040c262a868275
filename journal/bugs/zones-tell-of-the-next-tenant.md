# `/v1/zones` told a tenant of the next one

- **Found by** a model that read the code.
- **How it showed.** A room changed hands and then got another `time_zone`. The former tenant's token read the new zone.
- **Cause.** Other queries check whether a tag has changed since the series left the reader. This one did not. Its error for a missing zone also named the series' first sensor, which may be a former tenant's.
- **Fix.** It gives the zone of the reader's last round, and the error names a sensor in service. To leave the series out would have made `--time-zone local` fall back to UTC unnoticed.
- **Again.** A tester showed that a series with no sensor left still gave that name. Neither error about zones names a retired sensor now.
- **Not changed.** It answers for a tag that has come to differ within a series. It has no range, and the rounds before that can still be read. The query that follows refuses the later ones.
- **Test.** `test_the_zones_tell_a_tenant_nothing_of_the_next_or_the_former` failed before.

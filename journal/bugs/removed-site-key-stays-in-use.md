# A site certificate that was removed stayed in use

**Found by** a model that tested the operator's tools.

**How it showed.** After `site.pem` and `site.key` were deleted, `grove install` said that nothing had changed, and the replica served with the key.

**Cause.** An install only wrote files.

**Fix.** It removes these two from each replica's folder when the bundle lacks them. A gateway's keys of a segment that it has lost stay, since it
delivers its spool with them, and `grove rotate` ends those. **Cost:** a certificate that was put straight on the machine is removed too.

**Test.** `test_a_site_certificate_that_is_removed_is_served_no_more`

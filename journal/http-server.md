# The HTTP server

**Problem.** Debian's cpp-httplib 0.11.4 read headers without limit before the token check, took a chunked body that
was cut short for whole, and could not tell a handler that its reader had left. It had one pool for all routes, and
was used with one request a connection, because an idle connection held a thread of that pool.

**Options.** Only the last was built, so the others have no numbers.

| option | why not, or why |
| --- | --- |
| Beast's streams on Asio | A second event loop, and heavy headers in every file that serves. |
| Beast's parser on Grove's loop, with handlers in pools | Handlers block: on a sync of the spool, a read barrier or a slow reader. Each write would cross threads twice. |
| Beast's parser, and a thread for each connection | A request never changes threads, handlers stay plain functions, and the parser is in one file. Chosen. |

Threads make connections a resource, so idle ones give way when there are 512, and queries have a smaller quota of
their own. One more thread watches all sockets for a hang-up and sets the request's `std::stop_token`.

Boost stays at Debian's default, 1.74: the 1.81 package conflicts with it. Reading that parser showed two things that the
code makes up for. Its limit on headers starts again with each header that it takes, and it reads a message with an
unknown `Transfer-Encoding` as one with no body.

**Measured** once each, on a busy machine of 32 cores, with one replica, 2,000 sensors and Python's `http.client`:

| | cpp-httplib | now |
| --- | --- | --- |
| growth of peak memory from 48 MB of headers | 92 MB | 0.4 MB |
| median time of a small request | 351 µs | 143 µs |
| `/metrics` after 100 readers of a 0.3 s query hang up | no answer in 20 s | 1.6 ms |

**Wrong guesses.** Hang-ups were first watched with `EPOLLONESHOT`. The loop asks the kernel again when its array of
events is full, so 64 hang-ups at once were all lost. The test of that case failed only under ThreadSanitizer's slower pace.

The old client ignored SIGPIPE for the whole process, which looked like a need of the library alone.
`grove results | head` relied on it, and now does so itself.

**Certificates.** Python 3.13 refused those of 0.2.0 with "Missing Authority Key Identifier". A new authority would have
shut out every node not yet updated, so the old keys sign the same certificates again, with the identifiers added.
Python 3.13.1 then verified a replica of a directory made by 0.2.0, and sources with their old files still attached.

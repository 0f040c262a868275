#pragma once

#include "gateway/host/host_disk.h"
#include "gateway/host/passages.h"
#include "gateway/journal/intent.h"

// A restored collector may refuse readings that a gateway has acknowledged. The primary lists those at once,
// and puts them into the journal. Every other host lists them from its copy, so the list outlasts a machine.
namespace grove::gateway {

// Empty if the journal has none.
journal::RecordSpan refusals_in(const Spool& spool);
// The spool's next write has some, and begins at this record or later.
void note_refusals(Spool& spool, LogIndex first_record);

// Lists the refusals of one journal's copy, a little at a time.
class RefusalLister {
 public:
  // Keeps the reference.
  explicit RefusalLister(HostDisk& disk) : disk_(disk), through_(disk.listed_through()), saved_(through_) {}

  bool has_listed(journal::RecordSpan refusals) const { return through_ >= refusals.last; }
  // For the primary, which has listed the refusals of its own committed write.
  void skip_through(LogIndex index) { through_ = index; }
  // It may wait for the disk. Returns when to call it again. Throws MalformedInput.
  Micros work(const journal::Copy& copy, journal::RecordSpan refusals, Micros now);

 private:
  void read(const journal::Copy& copy, LogIndex last);
  bool list_found(const journal::Copy& copy);

  HostDisk& disk_;
  LogIndex through_;  // The refusals up to this record are listed, or among `found_`.
  LogIndex saved_;
  std::optional<PassageReader> reader_;
  std::deque<Undelivered> found_;
  Micros lists_again_at_ = 0;
};

}  // namespace grove::gateway

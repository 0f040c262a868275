#pragma once

#include <deque>

#include "gateway/journal/journal.h"
#include "gateway/journal_files/journal_files.h"
#include "io/net/tls_transport.h"

namespace grove::journal {

// A journal on real files and connections, which takes orders on standard input.
//
//   write ID BYTES    Appends "ID ID ...". Says `acknowledged ID INDEX` or `unsure`.
//   answer HEX        The keeper's answer to an `ask HEX`.
//   read              Says `record INDEX ID CRC` for each committed record, then `end`.
//   leave, forget INDEX
//   fill-disk, fail-syncs, delay-syncs MS, cut-power
//
// It says `state ROLE HISTORY MEMBER...` at each change.
class Host {
 public:
  Host(const JournalConfig& config, NetworkSettings network, const std::filesystem::path& folder);

  // Ends the process when the input ends.
  [[noreturn]] void run();

 private:
  void read_orders();
  void obey(const std::string& line);
  void answer_writes();
  void append_writes();
  void report_state();
  void report_records() const;

  EventLoop loop_;
  JournalFiles files_;
  TlsTransport transport_;
  Journal journal_;
  std::deque<std::pair<std::string, std::size_t>> waiting_;
  std::deque<std::pair<std::string, Position>> appended_;
  std::string reported_state_;
};

}  // namespace grove::journal

#include "host.h"

#include <fmt/ranges.h>

#include <boost/crc.hpp>
#include <sstream>
#include <thread>

#include "faulty_disk.h"
#include "lines.h"

namespace grove::journal {
namespace {

Bytes content_of(const std::string& id, std::size_t size) {
  std::string text = id + ' ';
  while (text.size() < size) text += text;
  text.resize(size);
  return {text.begin(), text.end()};
}

}  // namespace

Host::Host(const JournalConfig& config, NetworkSettings network, const std::filesystem::path& folder)
    : files_(folder),
      transport_(loop_, std::move(network)),
      journal_(config, transport_, files_,
               [](const RosterRequest& request) { say("ask {}", to_word(request)); }) {
  transport_.on_note([](std::string_view note) { fmt::print(stderr, "{}\n", note); });
  transport_.drive(journal_);
}

void Host::run() try {
  std::thread([this] { read_orders(); }).detach();
  while (true) {
    loop_.run_once(never);
    report_state();
    answer_writes();
    append_writes();
  }
} catch (const UserError& error) {
  fmt::print(stderr, "{}\n", error.what());
  // The other thread still uses the loop.
  _exit(1);
}

// Disk faults start on this thread, so that they can strike in the middle of a poll.
void Host::read_orders() {
  for (std::string line; std::getline(std::cin, line);) {
    std::istringstream words(line);
    const std::string order = next_word(words);
    if (order == "cut-power") {
      faulty_disk::cut_power();
    } else if (order == "fill-disk") {
      faulty_disk::fill();
    } else if (order == "fail-syncs") {
      faulty_disk::fail_syncs();
    } else if (order == "delay-syncs") {
      faulty_disk::delay_syncs(std::chrono::milliseconds(next_word<int>(words)));
    } else {
      loop_.post([this, line] { obey(line); });
    }
  }
  _exit(0);
}

void Host::obey(const std::string& line) {
  std::istringstream words(line);
  const std::string order = next_word(words);
  if (order == "write") {
    const std::string id = next_word(words);
    waiting_.emplace_back(id, next_word<std::size_t>(words));
  } else if (order == "answer") {
    journal_.hear(from_word<RosterAnswer>(next_word(words)));
  } else if (order == "read") {
    report_records();
  } else if (order == "leave") {
    journal_.leave();
  } else if (order == "forget") {
    if (journal_.is_serving()) journal_.forget_before(next_word<LogIndex>(words));
  } else {
    throw std::invalid_argument("unknown order: " + line);
  }
  transport_.wake();
}

void Host::answer_writes() {
  for (; !appended_.empty(); appended_.pop_front()) {
    const auto& [id, position] = appended_.front();
    if (journal_.copy().is_committed(position)) {
      say("acknowledged {} {}", id, position.index);
    } else if (!journal_.copy().outline().holds(position)) {
      say("unsure");
    } else {
      break;
    }
  }
}

void Host::append_writes() {
  for (; !waiting_.empty() && journal_.can_append(); waiting_.pop_front()) {
    const auto& [id, size] = waiting_.front();
    appended_.emplace_back(id, journal_.append(content_of(id, size)));
    transport_.wake();
  }
}

void Host::report_state() {
  const char* const role = journal_.is_serving()       ? "serving"
                           : journal_.is_standing_by() ? "standing-by"
                                                       : "waiting";
  const Roster& roster = journal_.copy().roster();
  const std::string state =
      fmt::format("{} {} {}", role, roster.revision.history, fmt::join(roster.names(), " "));
  if (std::exchange(reported_state_, state) != state) say("state {}", state);
}

void Host::report_records() const {
  const Copy& copy = journal_.copy();
  for (LogIndex index = std::max<LogIndex>(copy.outline().first_index(), 1); index <= copy.committed_index();
       ++index) {
    const Record record = copy.read(index);
    const std::string_view text = as_text(record.content);
    if (text.empty()) continue;
    boost::crc_32_type crc;
    crc.process_bytes(text.data(), text.size());
    say("record {} {} {}", index, text.substr(0, text.find(' ')), crc.checksum());
  }
  say("end");
}

}  // namespace grove::journal

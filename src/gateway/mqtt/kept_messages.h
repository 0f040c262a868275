#pragma once

#include <deque>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "gateway/host/host.h"

namespace grove::gateway {

// A broker's messages whose names may be unknown only because an edit has yet to reach this gateway. The
// broker drops what is refused, so they are kept here, and read again by each new table. They are refused
// once the collector has said, after their arrival, that there was no such edit:
// journal/messages-that-await-an-edit.md.
//
// The messages that follow such a one are kept too, since they may end the value that it brings. None has had
// success for what is kept, so it is all in memory.
class KeptMessages {
 public:
  static constexpr std::size_t max_bytes = std::size_t{64} << 20;

  struct Message {
    Instant arrival;
    std::string filter;
    std::string topic;
    std::string payload;
    std::string doubt;  // As in a Batch::Provenance.
    bool is_too_large = false;
    bool may_have_waited = false;
    bool has_offers = false;              // Some of it has been placed.
    std::vector<Batch::Refusal> unknown;  // The verdicts that it is yet to get.
  };

  // Takes the batch's refusals of unknown names, from this number on, out of it.
  static std::vector<Batch::Refusal> withhold_unknown(Batch& batch, std::size_t first_refusal);

  // Whether some message awaits an edit.
  bool has_unknown() const { return !messages_.empty(); }
  bool owes_verdicts() const { return has_unknown() || !due_.empty(); }
  // The table by which they have been read.
  const std::shared_ptr<const SensorTable>& table() const { return table_; }

  // `table` has read it, and must have read the others. Past the limit the oldest are refused.
  void add(Message message, const std::shared_ptr<const SensorTable>& table);
  // Has the host ask the collector about them, and keeps the rounds open that were open when they came.
  // Returns the time for refuse_before(). Call it often.
  Micros await_word(Host& host, Instant now) const;
  // For another table to read. Add them again afterwards.
  std::deque<Message> take_all();
  // Gives the verdicts of those that arrived before this time, and of those that the limit has pushed out.
  // One call gives only about as many as a batch would, so that other inputs and the verdicts' readers keep
  // up.
  void refuse_before(Micros steady_time, VerdictReport& report);

 private:
  void drop_first();

  std::deque<Message> messages_;  // The first has an unknown name.
  std::size_t bytes_ = 0;
  std::shared_ptr<const SensorTable> table_;
  Micros last_unknown_at_ = -never;  // By the steady clock.
  std::vector<Batch::Refusal> due_;
};

// `batch` has just read a kept message by a new table. This takes out of it all that `earlier`, the last
// table, has dealt with, and leaves the names that are still unknown with the message. `placed` has the
// sensors that the messages before it have thus given values, and `segment` is the one that the topic names.
void keep_only_news(Batch& batch, KeptMessages::Message& message, const SensorTable& earlier,
                    std::string_view segment, std::set<Slot>& placed);

}  // namespace grove::gateway

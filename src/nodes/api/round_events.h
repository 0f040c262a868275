#pragma once

#include "nodes/api/event_writer.h"

namespace grove {

// An event for each round or window: a final one once and in order, and a provisional one as it changes.
class RoundEvents : public EventWriter {
 public:
  RoundEvents(const Backend& backend, Query query, View view, bool follows);

 private:
  void write_rows() override;
  // The query's rounds start where the final results go on.
  std::string position() override;

  void follow();
  void write_what_exists();
  void write_final();
  void write_overdue();
  // False if the reader has these very rows. A round changes whenever any site adds to it.
  bool is_news(const Item& item);
  // Sends empty rows in place of the provisional ones in these rounds, which are no longer listed.
  void withdraw(RoundRange rounds);
  const RoundSet& uncorrected();
  // With `moves_on`, the item will not come again.
  void write_item(const Item& item, bool moves_on);
  std::chrono::milliseconds ripening_time() const;

  bool has_id_ = true;  // False within an event that may come again.
  LogIndex seen_index_ = 0;
  // The rounds that have changed since the record's last correction, as of an entry.
  std::optional<std::pair<LogIndex, RoundSet>> uncorrected_;
  RoundSet ripening_;  // Changed before the last tick, and to be sent at the next if open.
  std::map<Round, std::uint64_t> fingerprints_;  // Of the newest provisional items that it has sent.
};

}  // namespace grove

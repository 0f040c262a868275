#pragma once

#include <stop_token>

#include "base/history_id.h"
#include "model/campus/tag_choice.h"
#include "upgrade/format_9/change_token.h"

namespace grove::format_9 {

struct LimitedToken {
  std::string name;
  std::string digest;
  TagChoice tags;
  bool is_suspended = false;
  std::stop_source withdrawal;  // Tells the answers that are under way, on any thread, to end.
};

// The tokens that are limited by tags, as the log has them.
class TokenList {
 public:
  // A restore or an override may have lost a revocation, so a new history suspends every token.
  void enter_history(HistoryId history);
  HistoryId history() const { return history_; }
  void apply(const ChangeToken& change);
  // Whether applying it would change nothing.
  bool has_applied(const ChangeToken& change) const;

  const std::map<std::string, LimitedToken>& by_name() const { return by_name_; }

  void save(ByteWriter& out) const;
  void load(ByteReader& in);

 private:
  std::map<std::string, LimitedToken> by_name_;
  std::map<std::string, std::string> names_by_digest_;
  HistoryId history_ = 0;
};

}  // namespace grove::format_9

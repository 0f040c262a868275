#include "upgrade/format_9/token_list.h"

#include <ranges>
#include <utility>

namespace grove::format_9 {

using Kind = ChangeToken::Kind;

void TokenList::enter_history(HistoryId history) {
  if (std::exchange(history_, history) == history) return;
  for (auto& [name, token] : by_name_) {
    token.is_suspended = true;
    std::exchange(token.withdrawal, {}).request_stop();
  }
}

bool TokenList::has_applied(const ChangeToken& change) const {
  if (change.kind == Kind::resume)
    return std::ranges::none_of(by_name_ | std::views::values, &LimitedToken::is_suspended);
  return by_name_.contains(change.name) == (change.kind == Kind::add);
}

void TokenList::apply(const ChangeToken& change) {
  if (has_applied(change)) return;
  if (change.kind == Kind::add) {
    LimitedToken& token = by_name_[change.name] = {change.name, change.digest};
    for (const auto& [name, value] : change.tags) token.tags[name].insert(value);
    names_by_digest_[change.digest] = change.name;
  } else if (change.kind == Kind::revoke) {
    const auto revoked = by_name_.extract(change.name);
    names_by_digest_.erase(revoked.mapped().digest);
    revoked.mapped().withdrawal.request_stop();
  } else {
    for (auto& [name, token] : by_name_) token.is_suspended = false;
  }
}

void TokenList::save(ByteWriter& out) const {
  encode(out, history_);
  out.number(by_name_.size());
  for (const auto& [name, token] : by_name_) {
    ChangeToken added{Kind::add, name, token.digest};
    for (const auto& [tag, values] : token.tags) {
      for (const std::string& value : values) added.tags.push_back({tag, value});
    }
    encode(out, added);
    encode(out, token.is_suspended);
  }
}

void TokenList::load(ByteReader& in) {
  for (auto& [name, token] : by_name_) token.withdrawal.request_stop();
  *this = {};
  decode(in, history_);
  for (std::size_t left = in.count(); left > 0; --left) {
    const auto added = decoded<ChangeToken>(in);
    apply(added);
    decode(in, by_name_[added.name].is_suspended);
  }
}

}  // namespace grove::format_9

#include "clients/devices/mqtt/subscriptions.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"
#include "clients/devices/mqtt/topics.h"

namespace grove::mqtt {
namespace {

auto first_match(const std::vector<std::string>& filters, std::string_view topic) {
  return std::ranges::find_if(filters, [&](const std::string& filter) { return matches(filter, topic); });
}

template <class Item>
bool contains(const std::vector<Item>& items, const Item& item) {
  return std::ranges::find(items, item) != items.end();
}

}  // namespace

Subscriptions::Subscriptions(std::vector<std::string> wanted, std::uint64_t seed)
    : first_id_(1 + seed % (max_variable_integer / 2)), next_id_(first_id_) {
  if (wanted.size() > max_filters) throw UserError("a broker can be given 1,000 topic filters at most");
  for (std::string& filter : wanted) {
    check_filter(filter);
    if (!contains(wanted_, filter)) wanted_.push_back(std::move(filter));
  }
  GROVE_ASSERT(!wanted_.empty());
}

std::deque<Subscriptions::Request> Subscriptions::begin_connection(const Connack& connack,
                                                                   bool has_old_options) {
  std::vector<std::string> filters = connack.has_subscription_ids ? wanted_ : without_overlaps(wanted_);
  if (next_id_ + filters.size() > max_variable_integer) {
    first_id_ = next_id_ = 1;
    clear_copies();
  }
  if (filters != current_) {
    former_.insert(former_.begin(), current_.begin(), current_.end());
    current_ = std::move(filters);
    std::erase_if(former_, [&](const std::string& filter) { return contains(current_, filter); });
    former_.resize(std::min(former_.size(), max_filters));
    first_id_ = next_id_;
    clear_copies();
  }
  if (!connack.session_present) former_.clear();
  has_changed_ = true;
  note_idle();
  first_id_of_connection_ = next_id_;

  std::deque<Request> requests;
  for (const std::string& filter : current_) {
    const SubscriptionId id = next_id_++;
    // Mosquitto 2.0.11 keeps a subscription's options when it is replaced.
    if (has_old_options && connack.has_subscription_ids && connack.has_sharing) {
      former_.push_back("$share/grove-" + std::to_string(id) + '/' + std::string(without_share(filter)));
      requests.push_back({Request::Kind::stand_in, former_.back(), max_variable_integer});
      requests.push_back({Request::Kind::unsubscribe, filter});
    }
    requests.push_back({Request::Kind::subscribe, filter, connack.has_subscription_ids ? id : 0});
  }
  // Last, so that no message falls between the filters. Every time, since a broker may return to an old
  // state.
  for (const std::string& filter : former_) requests.push_back({Request::Kind::unsubscribe, filter});
  return requests;
}

std::deque<Subscriptions::Request> Subscriptions::renew() {
  std::deque<Request> requests;
  if (next_id_ + current_.size() > max_variable_integer) return requests;
  for (const std::string& filter : current_) requests.push_back({Request::Kind::renew, filter, next_id_++});
  has_changed_ = true;
  return requests;
}

bool Subscriptions::is_foreign(const Publish& publish) const {
  if (publish.subscription_ids.empty()) return false;
  const SubscriptionId id = publish.subscription_ids.front();
  return id < first_id_ || id >= first_id_of_connection_;
}

bool Subscriptions::was_backlog(const Publish& publish) const {
  if (publish.subscription_ids.empty()) return false;
  const SubscriptionId id = publish.subscription_ids.front();
  return id >= next_id_ || id < first_id_of_connection_;
}

Subscriptions::Copy Subscriptions::as_copy(const Publish& publish, Digest content, bool may_be_repeated,
                                           bool is_subscribed) {
  SubscriptionId origin = publish.subscription_ids.empty() ? no_subscription_id : publish.subscription_ids[0];
  if (std::ranges::any_of(publish.subscription_ids, [&](SubscriptionId id) { return is_current(id); })) {
    const Copy copy = may_be_repeated ? Copy::no : as_copy_for_current(publish, content, is_subscribed);
    if (copy != Copy::no) return copy;
    origin = first_id_;
  }
  // A copy for an earlier filter may be the only one. If it is not, the other one is next to it.
  const bool continues_run =
      content == run_content_ && !run_origins_.empty() && !contains(run_origins_, origin);
  if (!continues_run) run_origins_.clear();
  run_content_ = content;
  run_origins_.push_back(origin);
  return continues_run ? Copy::yes : Copy::no;
}

bool Subscriptions::may_be_copy(const Publish& publish, Digest content) const {
  return publish.subscription_ids.empty() && content == run_content_ && !run_origins_.empty() &&
         first_match(former_, publish.topic) != former_.end();
}

// A broker may send a copy for each filter that matches, in any order, or for only one of them. Mosquitto
// does the latter from its restart until we return. So whichever comes first stands for the message.
Subscriptions::Copy Subscriptions::as_copy_for_current(const Publish& publish, Digest content,
                                                       bool is_subscribed) {
  if (current_.size() == 1) return Copy::no;
  std::vector<std::uint32_t> others;
  std::uint32_t own = 0;
  bool was_awaited = false;
  bool may_be_forgotten = true;
  for (std::uint32_t index = 0; index < current_.size(); ++index) {
    const auto id = std::ranges::find_if(publish.subscription_ids, [&](SubscriptionId each) {
      return is_current(each) && (each - first_id_) % current_.size() == index;
    });
    if (id == publish.subscription_ids.end()) {
      if (matches(current_[index], publish.topic)) others.push_back(index);
      continue;
    }
    own = index;
    may_be_forgotten = may_be_forgotten && may_have_forgotten(publish, index, *id);
    const auto found = std::ranges::find(awaited_copies_, content + index);
    if (found == awaited_copies_.end()) continue;
    lags_.erase(lags_.begin() + (found - awaited_copies_.begin()));
    awaited_copies_.erase(found);
    was_awaited = true;
  }
  // The one before was probably this message's own copy. To count that as lagging would keep the doubt alive.
  const bool follows_doubted = std::exchange(doubted_content_, std::nullopt) == content;
  if (was_awaited) return Copy::yes;
  if (may_be_forgotten) {
    doubted_content_ = content;
    return Copy::perhaps;
  }
  const bool may_lag = (is_subscribed || are_as_before()) && !follows_doubted;
  while (!awaited_copies_.empty() && awaited_copies_.size() + others.size() > max_awaited_copies)
    forget_oldest_copy();
  for (const std::uint32_t other : others) {
    awaited_copies_.push_back(content + other);
    lags_.push_back({own, other, may_lag ? next_id_ : 0});
  }
  return Copy::no;
}

bool Subscriptions::may_have_forgotten(const Publish& publish, std::uint32_t filter,
                                       SubscriptionId id) const {
  return std::ranges::any_of(forgotten_, [&](const Lag& lag) {
    return lag.behind == filter && id < lag.next_id && matches(current_[lag.ahead], publish.topic);
  });
}

void Subscriptions::forget_oldest_copy() {
  const Lag lag = lags_.front();
  lags_.pop_front();
  awaited_copies_.pop_front();
  has_dropped_copy_ = true;
  if (lag.next_id == 0) return;
  std::erase_if(forgotten_,
                [&](const Lag& each) { return each.ahead == lag.ahead && each.behind == lag.behind; });
  forgotten_.push_back(lag);
}

void Subscriptions::clear_copies() {
  awaited_copies_.clear();
  lags_.clear();
  forgotten_.clear();
  has_dropped_copy_ = true;
}

std::optional<std::string_view> Subscriptions::filter_of(std::string_view topic) const {
  for (const std::vector<std::string>* filters : {&wanted_, &former_}) {
    if (const auto match = first_match(*filters, topic); match != filters->end())
      return without_share(*match);
  }
  if (first_match(current_, topic) != current_.end()) return std::nullopt;  // Merging made a filter wider.
  return "#";  // Someone else subscribed in this session.
}

void Subscriptions::save(ByteWriter& out, bool everything) {
  const bool is_written = std::exchange(has_changed_, false) || everything;
  out.number(is_written);
  if (!is_written) return;
  for (const std::vector<std::string>* filters : {&current_, &former_}) {
    out.number(filters->size());
    for (const std::string& filter : *filters) out.text(filter);
  }
  out.number(first_id_);
  out.number(next_id_);
}

void Subscriptions::load(ByteReader& in) {
  if (!in.number<bool>()) return;
  for (std::vector<std::string>* filters : {&current_, &former_}) {
    filters->resize(in.count());
    for (std::string& filter : *filters) filter = in.text();
  }
  first_id_ = in.number<SubscriptionId>(max_variable_integer);
  next_id_ = in.number<SubscriptionId>(max_variable_integer);
}

void Subscriptions::save_awaited_copies(ByteWriter& out, bool everything) {
  has_saved_copies_ =
      std::exchange(has_dropped_copy_, false) || everything || awaited_copies_ != saved_copies_;
  out.number(has_saved_copies_);
  if (!has_saved_copies_) return;
  saved_copies_ = awaited_copies_;
  out.number(saved_copies_.size());
  for (const Digest copy : saved_copies_) out.number(copy);
}

void Subscriptions::load_awaited_copies(ByteReader& in) {
  if (in.done() || !in.number<bool>()) return;
  saved_copies_.resize(in.count());
  for (Digest& copy : saved_copies_) copy = in.number();
  awaited_copies_ = saved_copies_;
  lags_.assign(awaited_copies_.size(), {});
  forgotten_.clear();
}

void Subscriptions::save_lags(ByteWriter& out) const {
  out.number(has_saved_copies_);
  if (!has_saved_copies_) return;
  encode(out, std::vector(lags_.begin(), lags_.end()));
  encode(out, forgotten_);
}

void Subscriptions::load_lags(ByteReader& in) {
  if (in.done() || !in.number<bool>()) return;
  const auto lags = decoded<std::vector<Lag>>(in);
  decode(in, forgotten_);
  const auto is_valid = [&](const Lag& lag) { return lag.next_id == 0 || lag.ahead < current_.size(); };
  require_format(lags.size() == awaited_copies_.size() && std::ranges::all_of(lags, is_valid) &&
                     std::ranges::all_of(forgotten_, is_valid),
                 "a session's awaited copies are damaged");
  lags_.assign(lags.begin(), lags.end());
}

}  // namespace grove::mqtt

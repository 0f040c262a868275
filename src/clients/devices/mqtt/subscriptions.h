#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "clients/devices/mqtt/digest.h"
#include "clients/devices/mqtt/packets.h"

namespace grove::mqtt {

// The filters that a session has and had. A broker may send a copy of a message for each one that matches.
class Subscriptions {
 public:
  static constexpr std::size_t max_filters = 1000;

  struct Request {
    enum class Kind : std::uint8_t {
      subscribe,
      unsubscribe,
      stand_in,  // Takes a filter's messages while the next two requests renew it.
      renew,     // Gives a subscription a new id.
      watch_bridges,
      marker,
      probe,  // Has the broker send one message, whose packet id shows whether others were dropped.
    };
    Kind kind{};
    std::string filter;
    SubscriptionId id = no_subscription_id;
  };

  // `seed` picks the first id, which should differ from those of an earlier user of the session.
  Subscriptions(std::vector<std::string> wanted, std::uint64_t seed);

  // What to ask of the broker, in this order. Store the state first, or a filter could be left behind.
  std::deque<Request> begin_connection(const Connack& connack, bool has_old_options);
  // Likewise, to give the filters new ids. Messages then show in which stretch of time they were queued.
  std::deque<Request> renew();
  SubscriptionId first_id() const { return first_id_; }
  // All ids that were given so far are below this.
  SubscriptionId next_id() const { return next_id_; }
  const std::vector<std::string>& filters() const { return current_; }
  std::size_t filter_count() const { return current_.size(); }
  // Whether it came for a subscription that another client made in this session, or for a former filter.
  // Only until this connection subscribes.
  bool is_foreign(const Publish& publish) const;
  bool is_current(SubscriptionId id) const { return id >= first_id_ && id < next_id_; }
  // Whether an earlier connection had the very same filters.
  bool are_as_before() const { return first_id_ < first_id_of_connection_; }
  // Whether it is known to have been queued after this connection subscribed.
  bool is_of_connection(const Publish& publish) const {
    return !publish.subscription_ids.empty() && !was_backlog(publish);
  }
  bool was_backlog(const Publish& publish) const;
  enum class Copy : std::uint8_t {
    no,
    yes,
    perhaps,  // Its twin may have been forgotten. That ends with the next renew().
  };
  // Whether another copy of the message stands for it. Call it for every delivery, and say if that
  // may have come before, and if the broker has had all filters yet.
  Copy as_copy(const Publish& publish, Digest content, bool may_be_repeated, bool is_subscribed);
  // Likewise, where a broker without subscription ids may send a copy for a former filter. Call it first.
  bool may_be_copy(const Publish& publish, Digest content) const;
  // The broker has nothing on its way, so what comes next is no copy of what came before.
  void note_idle() { run_origins_.clear(); }
  // The filter, without `$share/GROUP/`, that names the topic's device. Nothing if the topic is not wanted.
  std::optional<std::string_view> filter_of(std::string_view topic) const;

  bool has_changed() const { return has_changed_; }
  void save(ByteWriter& out, bool everything);
  void load(ByteReader& in);
  // What notes of 0.4.0 and earlier lack. It changes with deliveries, and is stored with their receipts.
  void save_awaited_copies(ByteWriter& out, bool everything);
  void load_awaited_copies(ByteReader& in);
  // What notes of 0.6.0 and earlier lack. It follows the above.
  void save_lags(ByteWriter& out) const;
  void load_lags(ByteReader& in);

 private:
  // A message's copies usually come close together, if they come at all.
  static constexpr std::size_t max_awaited_copies = 256;

  // A message has come for one filter, and not yet for another. They go by their places in `current_`.
  struct Lag {
    std::uint32_t ahead = 0;
    std::uint32_t behind = 0;
    SubscriptionId next_id = 0;  // The copy was queued by then, so its id is lower. 0 if none was.

    GROVE_FIELDS(ahead, behind, next_id)
  };

  Copy as_copy_for_current(const Publish& publish, Digest content, bool is_subscribed);
  bool may_have_forgotten(const Publish& publish, std::uint32_t filter, SubscriptionId id) const;
  void forget_oldest_copy();
  void clear_copies();

  std::vector<std::string> wanted_;
  std::vector<std::string> current_;
  std::vector<std::string> former_;  // The latest first.
  // Each connection gives the current filters the next ids, in order.
  SubscriptionId first_id_;
  SubscriptionId next_id_;
  SubscriptionId first_id_of_connection_ = 0;
  bool has_changed_ = false;

  // The copies that other current filters may yet bring of messages that were passed on, the oldest first.
  std::deque<Digest> awaited_copies_;
  std::deque<Digest> saved_copies_;
  std::deque<Lag> lags_;        // One for each of those.
  std::vector<Lag> forgotten_;  // The latest of each pair of filters, among those that have made room.
  std::optional<Digest> doubted_content_;  // Of the last delivery.
  bool has_dropped_copy_ = false;          // Since the last note.
  bool has_saved_copies_ = false;          // In the last note.

  // The latest run of equal deliveries, and the subscriptions that they came for.
  Digest run_content_ = 0;
  std::vector<SubscriptionId> run_origins_;
};

}  // namespace grove::mqtt

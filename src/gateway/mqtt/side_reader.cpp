#include "gateway/mqtt/side_reader.h"

#include <spdlog/spdlog.h>

#include "gateway/admission/succession.h"
#include "gateway/mqtt/kept_session.h"
#include "io/net/event_loop.h"

namespace grove::gateway {
namespace {

// The session of a gateway that crashes while it listens ahead ends by itself.
constexpr std::uint32_t listening_expiry_s = 30;
// After so many failures in a row it goes on trying, but rounds wait no longer.
constexpr int most_failures = 3;
constexpr Micros shortest_pause = 500 * millisecond;
constexpr Micros longest_pause = 30 * second;

}  // namespace

SideReader::SideReader(MqttSettings settings, InputContext context)
    : settings_(std::move(settings)),
      session_(session_name(settings_.broker)),
      context_(std::move(context)),
      tls_(load_broker_tls(settings_.broker)),
      thread_([this](const std::stop_token& stop) {
        try {
          run(stop);
        } catch (...) {
          context_.fail(std::current_exception());
        }
      }) {}

bool SideReader::follow(Host& host, bool own_is_read, Instant now) {
  Admission& admission = host.admission();
  Orders next{.term = admission.term, .own_is_read = own_is_read};
  const bool wants_sensors = host.leads() && !host.is_leaving();
  for (const auto& [segment, heard] : admission.seats.all_heard())
    next.held += wants_sensors ? heard.held.size() : 0;
  // While another source has some of its sensors, such a client id may be in use again.
  const std::string left_queue =
      wants_sensors && next.held == 0 ? next_left_queue(admission, settings_.broker) : "";
  if (own_is_read) next.left_queue = left_queue;

  const std::scoped_lock lock(mutex_);
  most_held_ = wants_sensors ? std::max(most_held_, next.held) : 0;
  const bool has_gained = next.held < most_held_;
  gained_at_ = has_gained && own_is_read ? std::min(gained_at_, now.steady) : never;
  next.must_offer = gained_at_ != never &&
                    (!admission.seats.expects_seats() || now.steady - gained_at_ > Admission::stall_time);
  orders_ = std::move(next);
  return (has_gained || !left_queue.empty()) && failures_ < most_failures;
}

std::optional<Trouble> SideReader::trouble() const {
  const std::scoped_lock lock(mutex_);
  if (failures_ < most_failures || orders_.left_queue.empty()) return std::nullopt;
  return Trouble{"unread_queue", 1,
                 fmt::format("cannot read the queue that the last gateway left for the client id {}: {}",
                             orders_.left_queue, failure_)};
}

SideReader::Orders SideReader::orders() const {
  const std::scoped_lock lock(mutex_);
  return orders_;
}

void SideReader::note_failure(const std::string& error) {
  const std::scoped_lock lock(mutex_);
  failures_ = error.empty() ? 0 : std::min(failures_ + 1, 10);
  if (std::exchange(failure_, error) != error && !error.empty()) {
    spdlog::warn("no second connection to the broker {}:{}, for the sensors of another gateway: {}",
                 settings_.broker.host, settings_.broker.port, error);
  }
}

void SideReader::run(const std::stop_token& stop) {
  for (Micros tries_at = 0; !stop.stop_requested(); std::this_thread::sleep_for(BrokerConnection::tick)) {
    try {
      const Orders given = orders();
      if (given.must_offer) {
        offer_overheard(given, stop);
      } else if (EventLoop::now() < tries_at) {
        continue;
      } else if (given.held > 0) {
        if (has_own_ids(stop)) listen_ahead(stop);
      } else if (!given.left_queue.empty()) {
        read_left_queue(given, stop);
      }
    } catch (const mqtt::BrokerError& error) {
      if (stop.stop_requested()) return;
      note_failure(error.what());
      const std::scoped_lock lock(mutex_);
      tries_at = EventLoop::now() + std::min(shortest_pause << (failures_ - 1), longest_pause);
    } catch (const NotServing&) {
      continue;  // What it has is for the next term, if this host leads again.
    }
  }
}

bool SideReader::has_own_ids(const std::stop_token& stop) {
  if (!ignores_ids_) {
    ignores_ids_ = ignores_client_ids(settings_.broker, tls_, stop);
    if (*ignores_ids_)
      spdlog::info("the broker gives each user one session, so this gateway opens no second");
  }
  return !*ignores_ids_;
}

// It goes on until the gateway's own session has subscribed, so that nothing falls between the two.
void SideReader::listen_ahead(const std::stop_token& stop) {
  SideSession session(settings_.broker, tls_, throwaway_client_id(), listening_expiry_s, stop);
  const auto is_wanted = [&] {
    const std::scoped_lock lock(mutex_);
    return most_held_ > 0 && !stop.stop_requested();
  };
  for (bool was_subscribed = false, is_marked = false; is_wanted() && !session.has_passed_mark();) {
    const Orders given = orders();
    keep(session.read(), given.own_is_read);
    if (session.is_subscribed() && !std::exchange(was_subscribed, true)) {
      spdlog::info("listening ahead at the broker {}:{}", settings_.broker.host, settings_.broker.port);
      note_failure("");
    }
    if (given.must_offer && !std::exchange(is_marked, true)) session.set_mark();
  }
  session.disconnect();
}

void SideReader::keep(std::vector<SideSession::Message> messages, bool own_is_read) {
  if (messages.empty()) return;
  Overheard turn{unix_now(), own_is_read, sizeof(Overheard), std::move(messages)};
  for (const SideSession::Message& message : turn.messages)
    turn.bytes += sizeof message + message.filter.size() + message.topic.size() + message.payload.size();
  overheard_bytes_ += turn.bytes;
  overheard_.push_back(std::move(turn));
  for (; overheard_bytes_ > max_overheard_bytes; overheard_.pop_front())
    overheard_bytes_ -= overheard_.front().bytes;
}

// The messages stay while other sensors are still held. To offer them again does no harm.
void SideReader::offer_overheard(const Orders& given, const std::stop_token& stop) {
  for (Overheard& turn : overheard_)
    admit(turn, {true, !std::exchange(turn.own_was_read, true)}, given.term, stop);
  if (given.held == 0) {
    overheard_ = {};
    overheard_bytes_ = 0;
  }
  const std::scoped_lock lock(mutex_);
  most_held_ = given.held;
  orders_.must_offer = false;
}

void SideReader::read_left_queue(const Orders& given, const std::stop_token& stop) {
  if (has_own_ids(stop)) {
    SideSession session(settings_.broker, tls_, given.left_queue, mqtt::Login().session_expiry_s, stop);
    if (!session.log_in()) {
      spdlog::info("reading the queue that the last gateway left for the client id {}", given.left_queue);
      for (session.set_mark(); !session.has_passed_mark();) {
        if (stop.stop_requested() || orders().term != given.term) return;
        // Without room, the rest stays with the broker.
        if (!context_.intake.has_room(given.term)) return;
        Overheard turn{.messages = session.read()};
        turn.arrival = unix_now();
        // The gateway's own session has those.
        std::erase_if(turn.messages, std::mem_fn(&SideSession::Message::is_live));
        admit(turn, {}, given.term, stop);
      }
    }
    session.disconnect();
    // Otherwise the broker would queue for it for ever.
    end_session(settings_.broker, tls_, given.left_queue, stop);
  }
  note_failure("");
  context_.intake.with_host([&](Host& host) {
    if (host.leads() && host.admission().term == given.term)
      forget_left_queue(host.admission().spool, session_, given.left_queue);
    const std::scoped_lock lock(mutex_);
    orders_.left_queue.clear();
  });
}

void SideReader::admit(const Overheard& turn, SecondHandRule rule, std::uint64_t term,
                       const std::stop_token& stop) {
  const std::shared_ptr<const SensorTable> table = context_.table();
  Batch batch(*table, turn.arrival);
  batch.session = session_;
  for (const SideSession::Message& message : turn.messages) read_second_hand(message, settings_, batch);
  const auto screen = [&](const Admission& admission, Instant) {
    screen_second_hand(batch, admission, rule);
    return true;
  };
  // A queue's messages must be stored before the broker may drop them. Overheard ones are only here.
  if (rule.was_overheard) {
    if (!batch.offers.empty()) context_.intake.offer(batch, term, {}, stop, screen);
  } else if (!turn.messages.empty()) {
    context_.intake.take(batch, unix_now(), {}, term, stop, screen);
  }
}

}  // namespace grove::gateway

#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "gateway/inputs/input_context.h"
#include "gateway/mqtt/second_hand.h"

namespace grove::gateway {

// Gets from one broker what the gateway's own session misses when sensors come from other gateways:
// journal/between-two-gateways-sessions.md. It has a thread of its own, which is idle the rest of the time.
//
// - While another source has sensors that this gateway wants, it listens ahead, and keeps the newest
// messages.
//   It offers them once it has those sensors.
// - It reads the queues that gateways which have left for good had at the broker.
class SideReader {
 public:
  static constexpr std::size_t max_overheard_bytes = std::size_t{64} << 20;

  // Throws UserError if a TLS file is not valid.
  SideReader(MqttSettings settings, InputContext context);

  // Call it several times a second. `own_is_read` says that the gateway's own session has subscribed and has
  // no backlog. True while readings may yet come from here, so that their rounds must stay open.
  bool follow(Host& host, bool own_is_read, Instant now);
  std::optional<Trouble> trouble() const;

 private:
  // What the thread goes by.
  struct Orders {
    std::uint64_t term = 0;
    std::size_t held = 0;  // How many of the sensors that the gateway wants are another's.
    bool own_is_read = false;
    bool must_offer = false;  // It has got some of those since it began to listen.
    std::string left_queue;   // The client id of the next one to read, or empty.
  };
  // The messages of one turn.
  struct Overheard {
    Micros arrival = 0;
    bool own_was_read = false;
    std::size_t bytes = 0;
    std::vector<SideSession::Message> messages;
  };

  Orders orders() const;
  void run(const std::stop_token& stop);
  void listen_ahead(const std::stop_token& stop);
  void keep(std::vector<SideSession::Message> messages, bool own_is_read);
  void offer_overheard(const Orders& given, const std::stop_token& stop);
  void read_left_queue(const Orders& given, const std::stop_token& stop);
  void admit(const Overheard& turn, SecondHandRule rule, std::uint64_t term, const std::stop_token& stop);
  bool has_own_ids(const std::stop_token& stop);
  void note_failure(const std::string& error);

  const MqttSettings settings_;
  const std::string session_;  // The name of the gateway's own.
  const InputContext context_;
  const TlsContext tls_;

  mutable std::mutex mutex_;
  Orders orders_;
  std::size_t most_held_ = 0;  // Since it last offered.
  Micros gained_at_ = never;   // When fewer were first held than that.
  int failures_ = 0;           // In a row.
  std::string failure_;

  // Only the thread uses these.
  std::optional<bool> ignores_ids_;
  std::deque<Overheard> overheard_;
  std::size_t overheard_bytes_ = 0;
  std::jthread thread_;
};

}  // namespace grove::gateway

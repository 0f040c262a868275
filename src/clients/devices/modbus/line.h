#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/units.h"
#include "clients/devices/modbus/frames.h"

namespace grove::modbus {

// A connection to one host and port. No call may call back.
class Wire {
 public:
  virtual ~Wire() = default;
  // Is answered by on_connected() or on_closed().
  virtual void connect() = 0;
  virtual void send(ByteView bytes) = 0;
  // Nothing more comes from this connection, not even on_closed().
  virtual void close() = 0;
};

// How a request ended.
struct Outcome {
  enum class Kind : std::uint8_t {
    words,
    refused,      // The device cannot serve this request.
    busy,         // It may do so later.
    unanswered,   // By the device, at least. A serial gateway may have said so.
    interrupted,  // The connection ended, through no fault of the device.
    stalled,      // The gateway did, so the answer's time is not known.
    unreachable,  // The host takes no connection. This is about all of its units, and ends no request.
  };

  Kind kind = Kind::words;
  std::uint8_t unit_id = 0;
  std::string cause;
  Words words;
};

// The way to the devices at one host and port: one connection, with one request on it at a time.
//
// A Modbus answer does not say which registers it holds, and a cheap serial converter passes it on under the
// latest request's transaction id, on the latest connection. So a request has the line to itself for one
// timeout, and its unit is asked nothing else for a second one. An answer counts only if its unit id,
// transaction id, function and size are those of a request that is still awaited.
class Line {
 public:
  static constexpr Micros default_timeout = 2 * second;

  // Keeps the reference.
  explicit Line(Wire& wire) : wire_(wire) {}

  // `pause` lies between connecting and the first request.
  void set_times(Micros timeout, Micros pause);
  // The timeout, or longer if answers have lately been slow.
  Micros patience() const;
  Micros slowest_answer() const { return slowest_answer_; }

  // When ask() or connect() may next be called. It is `never` while that depends on an event.
  Micros free_at() const;
  bool is_connected() const { return phase_ == Phase::open; }
  // False while an earlier request may still hold up a serial bus, so that silence would prove nothing.
  bool is_clear() const;
  bool awaits(std::uint8_t unit_id) const { return awaited_.contains(unit_id); }

  void connect(Micros now);
  void ask(const Request& request, Micros now);
  // Leaves the host to other clients, unless an answer is awaited.
  void release();

  void on_connected(Micros now);
  void on_bytes(ByteView bytes, Micros now);
  void on_closed(const std::string& cause, Micros now);
  void on_time(Micros now);
  Micros deadline() const;

  std::vector<Outcome> take_outcomes() { return std::exchange(outcomes_, {}); }

 private:
  enum class Phase : std::uint8_t { closed, connecting, open };

  struct Asked {
    Request request;
    std::uint16_t transaction = 0;
    Micros sent = 0;
    std::string misfit;  // What was wrong with an answer that came in its turn.
  };

  struct Turn {
    std::uint8_t unit_id = 0;
    Micros began = 0;
  };

  void on_frame(const Frame& frame, bool has_stalled, Micros now);
  void note_delay(Micros delay, Micros now);
  void hang_up(const std::string& cause, Micros now);
  void forget_connection();
  bool seems_stuck() const { return silent_turns_ >= max_silent_turns_; }

  Wire& wire_;
  Micros timeout_ = default_timeout;
  Micros pause_ = 0;
  Micros slowest_answer_ = 0;
  Micros slowest_answer_at_ = 0;

  Phase phase_ = Phase::closed;
  Micros phase_ends_ = 0;  // When closed or open: the end of a pause. When connecting: the timeout.
  Bytes unread_;
  bool has_asked_ = false;  // These three are about this connection.
  bool has_heard_ = false;
  int silent_turns_ = 0;
  int max_silent_turns_ = 2;
  int failed_connections_ = 0;

  std::optional<Turn> turn_;                 // Its unit is in awaited_.
  std::map<std::uint8_t, Asked> awaited_;    // By unit id.
  std::map<std::uint8_t, Asked> abandoned_;  // Each unit's latest, which may yet show it to be slow.
  std::uint16_t last_transaction_ = 0;
  std::vector<Outcome> outcomes_;
};

}  // namespace grove::modbus

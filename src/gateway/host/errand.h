#pragma once

#include <functional>
#include <optional>

#include "gateway/host/host.h"

namespace grove::gateway {

// Tells an input that the gateway does not serve it. It is no failure of the gateway.
class NotServing : public UserError {
 public:
  explicit NotServing(const std::string& why = "this gateway is stopping, handing over or standing by")
      : UserError(why) {}
};

// Takes one batch from its arrival to the moment at which it may be acknowledged. It does no I/O.
class Errand {
 public:
  // Called once it is known which of the offers are refused. The notes are stored with the others.
  using MakeNotes = std::function<std::vector<InputNote>(const Refusals&)>;
  // Has the last word just before the batch is admitted, and may withdraw offers from it or throw NotServing.
  // False if the batch must wait.
  using Screen = std::function<bool(Admission&, Instant)>;

  enum class Need : std::uint8_t {
    turn,  // A new sensor awaits its seat, or the gateway is in doubt.
    write,
    nothing,
  };

  // Keeps the references, and does not use the host yet. A broker's input, which remembers its
  // session, gives the term in which it began.
  Errand(Host& host, const Batch& batch, Micros arrival, MakeNotes make_notes = {},
         std::optional<std::uint64_t> term = {}, Screen screen = {})
      : host_(host),
        batch_(batch),
        runs_(batch),
        make_notes_(std::move(make_notes)),
        screen_(std::move(screen)),
        arrival_(arrival),
        term_(term),
        sender_(term ? Sender::broker : Sender::hears_refusals) {}

  // Goes as far as it can. Throws NotServing, and then nothing may be acknowledged.
  Need advance(Instant now);

  // Once it has needed a write, or nothing.
  std::uint64_t writes_needed() const { return *writes_needed_; }
  const Refusals& refusals() const { return refusals_; }

 private:
  static constexpr Micros patience = 4 * second;

  bool asks_about_held_sensors() const;

  Host& host_;
  const Batch& batch_;
  SensorRuns runs_;
  MakeNotes make_notes_;
  Screen screen_;
  std::optional<Micros> arrival_;  // Until it has had to wait.
  std::optional<std::uint64_t> term_;
  Micros began_at_ = never;
  Sender sender_;
  std::optional<std::uint64_t> writes_needed_;
  Refusals refusals_;
};

}  // namespace grove::gateway

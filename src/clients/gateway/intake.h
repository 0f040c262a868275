#pragma once

#include <filesystem>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "clients/gateway/batch.h"
#include "clients/gateway/sealer.h"
#include "clients/gateway/spool.h"
#include "clients/gateway/verdict_report.h"

namespace grove::gateway {

struct IntakeSettings {
  std::filesystem::path spool_folder;
  std::size_t max_spooled_readings = 2'000'000;
  Micros lateness = 15 * second;  // Telegraf flushes every 10 s, and allows a write 5 s.
  Micros max_ahead = 60 * second;
  bool has_http_input = false;
  Reported reported = Reported::all;
};

// Where the inputs meet the source: it spools readings, seals rounds and reports verdicts. Thread-safe.
// Times are Unix times.
class Intake {
 public:
  struct Refusals {
    std::uint64_t count = 0;  // Duplicates are left out: they are what a sender's retry looks like.
    std::string first;
  };

  struct SealedRounds {
    std::vector<std::pair<Round, std::vector<HeldReading>>> rounds;
    Round end = 0;
  };

  struct Answer {
    Round round = 0;
    Slot sensor = 0;
    Verdict verdict = Verdict::saved;
  };

  struct Status {
    VerdictCounts verdicts;
    std::size_t spooled_readings = 0;
    std::size_t max_spooled_readings = 0;
    Round sealed_below = 0;
  };

  Intake(IntakeSettings settings, const std::vector<GatewaySensor>& sensors, VerdictReport::Output output,
         Micros now);

  // For the inputs.

  // False while the spool is full, and until a new gateway has learnt the calendar.
  bool has_room() const;
  // Give readings only after has_room(). On return each is on disk, with the note, or has been refused.
  Refusals take(const Batch& batch, Micros now, const InputNote* note = nullptr);
  std::vector<Bytes> notes(const std::string& input) const;
  void await_backlog(Micros now, Micros patience);
  std::vector<std::uint64_t> receipts() const;
  Status status() const;

  // For the source.

  Lease lease() const;
  Round answered_below() const;
  // Throws UserError if the spool belongs to another deployment.
  void note_granted(Calendar calendar, Micros now);
  // The sealed rounds that an earlier run left unanswered.
  SealedRounds unanswered() const;
  // Seals the rounds that are due and could go out now. They are durably sealed on return.
  SealedRounds seal(Micros now, const std::function<bool(Round)>& has_credit);
  void answer(std::span<const Answer> answers);
  // A source that the collector has stopped can never use its token again.
  void close(bool token_is_spent);

 private:
  bool is_full() const { return spool_.state().reading_count >= settings_.max_spooled_readings; }
  Verdict refusal_in_sealed(Round round, Micros now) const;
  void await_inputs(Micros now);
  Round sealable_below(Micros now);
  SealedRounds held_in(RoundRange rounds) const;

  const IntakeSettings settings_;
  mutable std::mutex mutex_;
  VerdictReport report_;
  Spool spool_;
  Sealer sealer_;
  Micros last_sealed_at_ = 0;
};

}  // namespace grove::gateway

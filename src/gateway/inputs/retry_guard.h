#pragma once

#include <memory>

#include "gateway/admission/unanswered_writes.h"
#include "gateway/hosts/remote_client.h"
#include "gateway/inputs/intake.h"
#include "io/http/http_message.h"

namespace grove::gateway {

class MustComeAgain : public UserError {
 public:
  using UserError::UserError;
};

// Takes the batches of HTTP requests to the intake, less the readings without timestamps that may be retries.
// Thread-safe. It must outlive the connections.
class RetryGuard {
 public:
  explicit RetryGuard(Intake& intake) : intake_(intake) {}

  // As Intake::take(). A possible retry becomes one of the batch's losses. Throws
  // MustComeAgain, and then nothing is taken.
  Refusals take(Batch& batch, const HttpRequest& request, HttpResponse& response, const RemoteClient& remote);

 private:
  using Key = UnansweredWrites::Key;

  struct Write {
    std::shared_ptr<UnansweredWrites> writes;
    UnansweredWrites::Ticket ticket = 0;
  };

  std::optional<Write> begin(Admission& admission, Batch& batch,
                             const UnansweredWrites::HasArrived& has_arrived, Micros came_at,
                             Micros received_at);
  void withdraw_overtaken(const Admission& admission, Batch& batch, Micros received_at) const;
  void end(const Write& write, UnansweredWrites::Fate fate);
  std::vector<InputNote> take_notes(const Write& write) const;

  Intake& intake_;
  // The intake's lock guards this. When each sensor's newest reading without a timestamp was received.
  absl::flat_hash_map<SensorNumber, Micros> newest_;
};

}  // namespace grove::gateway

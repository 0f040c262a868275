#pragma once

#include <memory>

#include "gateway/hosts/remote_client.h"
#include "gateway/inputs/intake.h"
#include "gateway/inputs/unanswered_writes.h"
#include "io/http/http_message.h"

namespace grove::gateway {

// Takes the batches of HTTP requests to the intake, less the readings without timestamps that may be retries.
// Thread-safe. It must outlive the connections.
class RetryGuard {
 public:
  explicit RetryGuard(Intake& intake) : intake_(intake) {}

  // As Intake::take(). A possible retry that must get no success becomes one of the batch's losses. Returns
  // nothing, and takes nothing, if the request must come again later.
  std::optional<Refusals> take(Batch& batch, HttpResponse& response, const RemoteClient& remote);

 private:
  using Key = UnansweredWrites::Key;

  struct Write {
    std::shared_ptr<UnansweredWrites> writes;
    UnansweredWrites::Ticket ticket = 0;
  };

  std::optional<Write> begin(Admission& admission, Batch& batch,
                             const UnansweredWrites::HasArrived& has_arrived, Micros came_at);
  void end(const Write& write, UnansweredWrites::Fate fate);
  std::vector<InputNote> take_notes(const Write& write) const;

  Intake& intake_;
  // The intake's lock guards these. The notes can be another gateway's in each term of the ownership.
  std::shared_ptr<UnansweredWrites> writes_;
  std::uint64_t term_ = 0;
};

}  // namespace grove::gateway

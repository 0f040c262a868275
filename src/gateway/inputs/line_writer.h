#pragma once

#include "gateway/hosts/segment_keys.h"
#include "gateway/inputs/http_input.h"
#include "gateway/inputs/input_context.h"
#include "gateway/inputs/retry_guard.h"
#include "io/http/quota.h"

namespace grove::gateway {

// Takes the lines of HTTP requests to the intake, whichever host they came to. Thread-safe. It must outlive
// the watches of its answers.
class LineWriter {
 public:
  LineWriter(HttpSettings settings, InputContext context);

  bool has_room() const { return settings_.takes_writes && context_.intake.has_room(); }
  // For a write that is answered with 503. Its rounds stay open for its retry. The response says so in a
  // header, and a second call for it does nothing.
  void note_refusal(const HttpRequest& request, HttpResponse& response);
  // Those of the sensors that the request has readings of.
  SegmentNames segments_in(const HttpRequest& request);
  // A write, or /ready. `remote` is empty for a client of this host.
  void answer(const HttpRequest& request, HttpResponse& response, const RemoteClient& remote);

 private:
  // The lines that are known for one table.
  struct Edition {
    explicit Edition(const std::shared_ptr<const SensorTable>& given) : table(given), lines(*given) {}

    std::shared_ptr<const SensorTable> table;
    KnownLines lines;
  };

  std::shared_ptr<Edition> present_edition();
  Batch parse(const HttpRequest& request, Edition& edition) const;
  void write(const HttpRequest& request, HttpResponse& response, const RemoteClient& remote);

  const HttpSettings settings_;
  const InputContext context_;
  RetryGuard retries_{context_.intake};
  Quota batch_bytes_;
  std::mutex edition_mutex_;
  std::shared_ptr<Edition> edition_;
};

}  // namespace grove::gateway

#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "clients/gateway/inputs/errand.h"

namespace grove::gateway {

// Where the inputs' threads meet the admission and the disk. Whoever needs a write makes it, and it holds all
// that others changed meanwhile, so one sender pays one sync and many share theirs. Thread-safe.
class Intake {
 public:
  struct Callbacks {
    VerdictReport::Output verdict_lines;
    std::function<void(std::vector<SegmentId>)> on_written;  // With the segments that a write changed.
    std::function<void(std::exception_ptr)> on_failure;      // Of a write. Nothing is taken from then on.
  };

  // Keeps the disk.
  Intake(IntakeSettings settings, SpoolDisk& disk, std::shared_ptr<const Campus> campus, Callbacks callbacks);

  // For the inputs.

  // False while the spool is full, and while the gateway does not serve. `term` is as for an Errand.
  bool has_room(std::optional<std::uint64_t> term = {});
  // Call after has_room(), or with no offers. On return each reading is on disk or has been refused, and the
  // notes are on disk with them. It waits for a new sensor's lease, and while the gateway is in doubt. If it
  // throws, acknowledge nothing. `stop` ends that wait, which may need the very thread that asks to stop.
  Refusals take(const Batch& batch, Micros unix_time, const Errand::MakeNotes& make_notes = {},
                std::optional<std::uint64_t> term = {}, const std::stop_token& stop = {});
  // Another gateway may have taken over, so take nothing more until the collector has denied that.
  void doubt();

  // For the gateway.

  static Instant now();
  template <class Work>
  auto with_admission(const Work& work) {
    const std::scoped_lock lock(mutex_);
    return work(admission_);
  }
  Admission& admission() { return admission_; }  // To be used only within with_admission().
  // Has the spool's changes written soon. Call it within with_admission().
  void request_write() { write_wanted_.notify_one(); }
  // There is no room from now on, and a take() that waits throws.
  void stop_taking();
  // Returns once all changes are on disk.
  void flush();

 private:
  void await_writes(std::unique_lock<std::mutex>& lock, std::uint64_t count);
  void write_for_uplinks(const std::stop_token& stop);

  SpoolDisk& disk_;
  const Callbacks callbacks_;
  std::mutex mutex_;
  Admission admission_;
  std::condition_variable written_;
  std::condition_variable_any write_wanted_;
  bool is_writing_ = false;
  bool is_stopped_ = false;
  std::exception_ptr failure_;
  std::jthread writer_;
};

}  // namespace grove::gateway

#pragma once

#include <array>
#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "gateway/host/errand.h"

namespace grove::gateway {

// Where the threads of the inputs, the uplinks and the journal meet their host. A write holds all that was
// changed while the last was under way, so many senders share a sync. Thread-safe.
class Intake {
 public:
  // Keeps the reference.
  explicit Intake(Host& host) : host_(host) {}

  // For the inputs.
  // False while the spool is full, and while the gateway does not serve. `term` is as for an Errand.
  bool has_room(std::optional<std::uint64_t> term = {});
  // Call after has_room(), or with no offers. On return each reading is committed or has been refused, and so
  // are the notes. It waits for a new sensor's seat, and while the gateway is in doubt. If it throws,
  // acknowledge nothing. `stop` ends that wait, which may need the very thread that asks to stop.
  Refusals take(const Batch& batch, Micros unix_time, const Errand::MakeNotes& make_notes = {},
                std::optional<std::uint64_t> term = {}, const std::stop_token& stop = {},
                const Errand::Screen& screen = {});
  // The same for a broker's batch that nobody awaits an answer to. It returns before the write has ended.
  void offer(const Batch& batch, std::uint64_t term, const Errand::MakeNotes& make_notes = {},
             const std::stop_token& stop = {}, const Errand::Screen& screen = {});
  // Another gateway may have taken over, so take nothing more until the collector has denied that.
  void doubt();

  static Instant now();
  // What the work changes in the spool is written soon.
  template <class Work>
  auto with_host(const Work& work) {
    const Turn turn(*this);
    return work(host_);
  }
  template <class Work>
  auto with_admission(const Work& work) {
    return with_host([&](Host& host) { return work(host.admission()); });
  }

  // For the gateway.
  // The inputs' names are those of this term's campus.
  void open(std::uint64_t term);
  // How many senders await a write that has not begun. Call it within with_host().
  std::size_t gathered_count() const {
    return gathered_write_ > host_.admission().spool.writes_begun() ? gathered_count_ : 0;
  }
  // The write with this number has ended, counting from 1.
  void notify_written(std::uint64_t write) {
    written_[write % written_.size()].notify_all();
    notify();
  }
  // Something may have changed for those who wait for anything but a write.
  void notify() { changed_.notify_all(); }
  // There is no room from now on, and a take() that waits for long throws.
  void stop_taking();
  // Returns once all changes are committed, or if that takes long.
  void flush();

 private:
  class Turn {
   public:
    explicit Turn(Intake& intake)
        : host_(intake.host_), lock_(intake.mutex_), needed_(host_.admission().spool.writes_needed()) {}
    Turn(const Turn&) = delete;
    ~Turn() {
      if (host_.admission().spool.writes_needed() != needed_) host_.request_write();
    }

   private:
    Host& host_;
    std::scoped_lock<std::mutex> lock_;
    std::uint64_t needed_;
  };

  void advance_until(Errand::Need enough, Errand& errand, const std::stop_token& stop);

  Host& host_;
  std::mutex mutex_;
  // A sender needs the write that is under way or the next, so the end of one wakes only its own senders.
  std::array<std::condition_variable, 2> written_;
  std::condition_variable changed_;
  std::uint64_t gathered_write_ = 0;  // The one that the last sender came to await.
  std::size_t gathered_count_ = 0;
  std::uint64_t open_term_ = 0;
  bool is_stopped_ = false;
};

}  // namespace grove::gateway

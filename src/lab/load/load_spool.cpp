#include "lab/load/load_spool.h"

#include "gateway/host/passages.h"
#include "model/campus/slice.h"

namespace grove::load {

namespace {

// No sender waits for a write, so the segments share one.
constexpr Micros write_delay = 2 * millisecond;

}  // namespace

LoadSpool::LoadSpool(Workbench& bench, std::span<const Lane> lanes, const std::filesystem::path& folder)
    : loop_(bench.loop), folder_(folder), disk_(folder) {
  SegmentIds segments;
  for (const Lane& lane : lanes) segments.insert(lane.segment);
  spool_.set_campus(std::make_shared<const Campus>(Slicer(bench.campus).slice(segments)));
}

LoadSpool::~LoadSpool() {
  if (writing_.valid()) writing_.wait();
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
}

void LoadSpool::write_soon() {
  if (is_busy_ || spool_.writes_needed() == spool_.writes_ended()) return;
  is_busy_ = true;
  timer_.set(EventLoop::now() + write_delay);
}

void LoadSpool::write() {
  writing_ = std::async(std::launch::async, [this, write = spool_.begin_write()] {
    const auto tell_loop = [](LoadSpool* self) { self->loop_.post([self] { self->end_write(); }); };
    const std::unique_ptr<LoadSpool, decltype(tell_loop)> at_any_end(this, tell_loop);
    std::deque<Bytes> records;
    gateway::cut_into_records({false, write.changes}, 0, records);
    for (Bytes& record : records) copy_.append(copy_.last().index + 1, {{}, std::move(record)});
    copy_.sync();
    // Nothing reads it back.
    copy_.forget_before(copy_.last().index);
  });
}

void LoadSpool::end_write() {
  writing_.get();
  is_busy_ = false;
  for (const SegmentId segment : spool_.end_write()) offerers_.at(segment)->wake();
  write_soon();
}

}  // namespace grove::load

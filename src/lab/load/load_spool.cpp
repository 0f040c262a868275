#include "lab/load/load_spool.h"

namespace grove::load {

LoadSpool::LoadSpool(Workbench& bench, const std::filesystem::path& folder)
    : loop_(bench.loop),
      folder_(folder),
      disk_(folder, false, [&bench] { return std::make_shared<const Campus>(bench.campus); }),
      spool_(disk_, bench.campus, gateway::Spool::usual_slack_bytes) {}

LoadSpool::~LoadSpool() {
  if (writing_.valid()) writing_.wait();
  std::error_code ignored;
  std::filesystem::remove_all(folder_, ignored);
}

void LoadSpool::write_soon() {
  if (is_busy_ || spool_.writes_needed() == spool_.writes_ended()) return;
  is_busy_ = true;
  timer_.set(EventLoop::now() + gateway::Spool::write_delay);
}

void LoadSpool::write() {
  writing_ = std::async(std::launch::async, [this, write = spool_.begin_write()] {
    const auto tell_loop = [](LoadSpool* self) { self->loop_.post([self] { self->end_write(); }); };
    const std::unique_ptr<LoadSpool, decltype(tell_loop)> at_any_end(this, tell_loop);
    disk_.write(write);
  });
}

void LoadSpool::end_write() {
  writing_.get();
  is_busy_ = false;
  for (const SegmentId segment : spool_.end_write()) offerers_.at(segment)->wake();
  write_soon();
}

}  // namespace grove::load

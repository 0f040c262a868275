// The time to write and sync a batch: at the end of a file, as the log does, or over zeros written earlier.
// Usage: sync_bench NEW_FILE

#include <fmt/format.h>

#include "io/net/event_loop.h"
#include "io/storage/file.h"

namespace grove {
namespace {

constexpr std::size_t batches = 500;

void measure(const std::filesystem::path& path, std::size_t batch_bytes, bool over_zeros) {
  storage::File file(path, storage::File::Mode::create_or_update);
  const Micros start = EventLoop::now();
  if (over_zeros) file.write_at(0, Bytes(batches * batch_bytes));
  file.sync();
  const Bytes batch(batch_bytes, 1);
  std::vector<Micros> waits;
  for (std::size_t number = 0; number < batches; ++number) {
    const Micros before = EventLoop::now();
    file.write_at(number * batch_bytes, batch);
    file.sync();
    waits.push_back(EventLoop::now() - before);
  }
  std::ranges::sort(waits);
  fmt::print("{:7} bytes, {:10}: p50 {:5} us, p99 {:5} us, {} ms in all\n", batch_bytes,
             over_zeros ? "over zeros" : "appended", waits[batches / 2], waits[batches * 99 / 100],
             (EventLoop::now() - start) / millisecond);
  remove(path);
}

}  // namespace
}  // namespace grove

int main(int argc, char** argv) try {
  if (argc != 2 || std::filesystem::exists(argv[1])) throw grove::UserError("usage: sync_bench NEW_FILE");
  for (const std::size_t batch_bytes : {200, 60'000, 1'000'000}) {
    for (const bool over_zeros : {false, true}) grove::measure(argv[1], batch_bytes, over_zeros);
  }
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}

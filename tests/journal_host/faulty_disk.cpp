#include "faulty_disk.h"

#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>
#include <random>
#include <thread>

namespace grove::faulty_disk {
namespace {

namespace fs = std::filesystem;

std::atomic<bool> is_full = false;
std::atomic<bool> syncs_fail = false;
std::atomic<std::chrono::milliseconds> sync_delay;
std::mutex mutex;
std::map<fs::path, std::uintmax_t> synced_sizes;  // Of files with unsynced writes.

fs::path path_of(int descriptor) { return fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor)); }

void drop_unsynced() {
  std::random_device random;
  for (const auto& [path, synced] : synced_sizes) {
    if (exists(path) && file_size(path) > synced)
      resize_file(path, synced + (random() % (file_size(path) - synced)));
  }
}

int failure(int cause) {
  errno = cause;
  return -1;
}

int sync_with(int (*real_sync)(int), int descriptor) {
  std::this_thread::sleep_for(sync_delay.load());
  const int result = real_sync(descriptor);
  const std::scoped_lock lock(mutex);
  if (syncs_fail) {
    drop_unsynced();
    return failure(EIO);
  }
  synced_sizes.erase(path_of(descriptor));
  return result;
}

}  // namespace

void fill() { is_full = true; }
void fail_syncs() { syncs_fail = true; }
void delay_syncs(std::chrono::milliseconds delay) { sync_delay = delay; }

void cut_power() {
  const std::scoped_lock lock(mutex);
  drop_unsynced();
  _exit(0);
}

ssize_t real_pwrite(int, const void*, std::size_t, off_t) asm("__real_pwrite");
int real_fdatasync(int) asm("__real_fdatasync");
int real_fsync(int) asm("__real_fsync");
// NOLINTBEGIN(misc-use-internal-linkage): the linker needs them.
ssize_t faulty_pwrite(int descriptor, const void* bytes, std::size_t size, off_t offset) asm("__wrap_pwrite");
int faulty_fdatasync(int descriptor) asm("__wrap_fdatasync");
int faulty_fsync(int descriptor) asm("__wrap_fsync");
// NOLINTEND(misc-use-internal-linkage)

[[gnu::used]] ssize_t faulty_pwrite(int descriptor, const void* bytes, std::size_t size, off_t offset) {
  const std::scoped_lock lock(mutex);
  const fs::path path = path_of(descriptor);
  synced_sizes.try_emplace(path, file_size(path));
  if (!is_full || offset + size <= file_size(path)) return real_pwrite(descriptor, bytes, size, offset);
  real_pwrite(descriptor, bytes, size / 2, offset);
  return failure(ENOSPC);
}

[[gnu::used]] int faulty_fdatasync(int descriptor) { return sync_with(real_fdatasync, descriptor); }
[[gnu::used]] int faulty_fsync(int descriptor) { return sync_with(real_fsync, descriptor); }

}  // namespace grove::faulty_disk

#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>
#include <vector>

namespace grove {

// More gain nothing on the files of one folder.
inline std::size_t file_threads() { return std::clamp(std::thread::hardware_concurrency(), 1U, 8U); }

// Calls work(item) for each, on several threads. After a failure it begins no more, and throws that.
template <class Items, class Work>
void for_each_in_parallel(Items&& items, const Work& work, std::size_t threads = file_threads()) {
  std::atomic<std::size_t> next = 0;
  const auto take_turns = [&] {
    try {
      for (std::size_t index = next++; index < items.size(); index = next++) work(items[index]);
    } catch (...) {
      next = items.size();
      throw;
    }
  };
  std::vector<std::future<void>> workers(std::min(threads, items.size()));
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, take_turns);
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace grove

#pragma once

#include "base/parallel.h"

// A flush or a merge gathers some tasks, has its threads code them, and then writes their chunks in order. So
// nothing queues between threads, and only the caller's thread touches files.
namespace grove::store {

// With Tuning::task_cells(), this bounds the memory that coded chunks take before they are written.
inline constexpr std::size_t max_tasks_at_once = 32;

template <class Task, class Work>
void do_tasks(std::vector<Task>& tasks, std::size_t threads, const Work& work) {
  if (threads > 1 && tasks.size() > 1) return for_each_in_parallel(tasks, work, threads);
  for (Task& task : tasks) work(task);
}

}  // namespace grove::store

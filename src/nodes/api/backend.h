#pragma once

#include <future>
#include <memory>

#include "io/http/http_message.h"
#include "nodes/api/api_host.h"
#include "results/listing.h"
#include "results/result_store.h"

namespace grove {

// What the routes work with.
struct Backend {
  static constexpr Micros barrier_timeout = 1 * second;
  static constexpr std::chrono::seconds loop_timeout{2};

  ResultStore& store;
  ApiHost& host;

  const Catalog& catalog() const { return store.reader().catalog(); }

  // The results with everything that was committed when the call began. Throws a 503.
  View current_view() const {
    if (!host.read_barrier(barrier_timeout)) {
      throw HttpError(503, "this replica has no leader or is catching up; ask another or try again");
    }
    View view = catalog().view();
    if (!view.timeline) throw HttpError(503, "the collector is starting; try again");
    return view;
  }

  // The same, for reads that stop when the reader leaves.
  View current_view(const HttpRequest& request) const {
    View view = current_view();
    view.cancellation = request.cancellation;
    return view;
  }

  // The answer of work(Collector&, const ReplicaStatus&), run on the event loop. Throws a 503, after which
  // `work` may still run: it must own what it uses.
  template <class Work>
  auto on_loop(Work work) const {
    using Answer = std::invoke_result_t<Work, Collector&, const ReplicaStatus&>;
    auto task =
        std::make_shared<std::packaged_task<Answer(Collector&, const ReplicaStatus&)>>(std::move(work));
    std::future<Answer> answer = task->get_future();
    host.post([task](Collector& collector, const ReplicaStatus& replica) { (*task)(collector, replica); });
    if (answer.wait_for(loop_timeout) != std::future_status::ready) {
      throw HttpError(503, "this replica is busy or stopping");
    }
    return answer.get();
  }
};

}  // namespace grove

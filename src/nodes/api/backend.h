#pragma once

#include <future>
#include <memory>

#include "io/http/http_message.h"
#include "nodes/api/answer_cache.h"
#include "nodes/api/answer_room.h"
#include "nodes/api/api_host.h"
#include "results/result_store.h"
#include "results/view.h"
#include "store/sum_cache.h"

namespace grove {

// What the routes work with.
struct Backend {
  static constexpr Micros barrier_timeout = 1 * second;
  static constexpr std::chrono::seconds loop_timeout{2};

  ResultStore& store;
  ApiHost& host;
  mutable WorkingRoom room;
  mutable UnsentAnswers unsent;
  mutable AnswerCache answers{std::size_t{64} << 20};
  mutable store::SumCache sums{std::size_t{256} << 20};

  // Later views have everything that was committed when the call began. Throws a 503.
  void require_current() const { current_view(); }

  View current_view() const {
    if (!host.read_barrier(barrier_timeout)) {
      throw HttpError(503, "this replica has no leader or is catching up; ask another or try again");
    }
    View view = store.view();
    if (!view.timeline) throw HttpError(503, "the collector is starting; try again");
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

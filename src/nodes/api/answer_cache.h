#pragma once

#include <list>
#include <mutex>
#include <unordered_map>

#include "io/http/http_message.h"
#include "results/view.h"
#include "store/levels.h"

namespace grove {

// Whether the request says `Cache-Control: no-cache`, and so wants its answer read from the stored results.
bool refuses_cached(const HttpRequest& request);

// Answers whose rounds are all final, for the many readers of one dashboard. Such an answer depends only on
// its request, on the reader's rights, on the timeline and on what retention has left, so it is given again
// only while all of those are the same. Every edit and every restore makes a new timeline. For any thread.
class AnswerCache {
 public:
  static constexpr std::size_t max_answer_bytes = std::size_t{256} << 10;

  struct Answer {
    HttpHeaders headers;
    std::string text;
  };

  explicit AnswerCache(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // The view must be current. Null if there is none. `setting` is anything else that the answer depends on.
  std::shared_ptr<const Answer> find(const HttpRequest& request, const View& view, std::int64_t setting = 0);
  // The caller has made sure that no new reading can change it. One that is too long is not kept.
  void keep(const HttpRequest& request, const View& view, const HttpHeaders& headers, std::string_view text,
            std::int64_t setting = 0);

 private:
  struct Entry {
    std::string key;
    std::weak_ptr<const Timeline> timeline;
    store::Horizon horizon;
    std::int64_t setting = 0;
    std::shared_ptr<const Answer> answer;
    std::size_t bytes = 0;
  };
  using Entries = std::list<Entry>;

  void drop(Entries::iterator entry);

  const std::size_t max_bytes_;
  std::mutex mutex_;
  Entries entries_;  // The last to be used comes first.
  std::unordered_map<std::string_view, Entries::iterator> by_key_;
  std::size_t bytes_ = 0;
};

}  // namespace grove

#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>

#include "io/http/quota.h"

namespace grove {

// What the answers that are being made share. Long and short ones have their own memory, so that neither kind
// waits for the other. So have long ones of three sizes: a city's table, a ranking of all sites, and an
// export.
struct WorkingRoom {
  static constexpr std::size_t max_bytes = std::size_t{128} << 20;
  // Fewer than the server's queries.
  static constexpr std::size_t max_long_answers = 128;

  Quota& bytes_for(std::size_t bytes, bool is_long) {
    if (!is_long) return short_bytes;
    return bytes <= max_bytes / 40   ? small_long_bytes
           : bytes <= max_bytes / 10 ? middling_long_bytes
                                     : long_bytes;
  }

  Quota long_answers{max_long_answers};
  Quota long_bytes{max_bytes};
  Quota middling_long_bytes{max_bytes / 2};
  Quota small_long_bytes{max_bytes / 2};
  Quota short_bytes{max_bytes};
  Quota spare_bytes{2 * max_bytes};  // For larger tables, which are only quicker. Nobody waits for it.
};

// The memory of answers that wait for their readers.
class UnsentAnswers {
 public:
  static constexpr std::size_t max_bytes = std::size_t{256} << 20;
  // The limit on connections bounds these, so slow readers of large answers never keep them out.
  static constexpr std::size_t max_uncounted_bytes = std::size_t{256} << 10;

  // Counts the text for as long as the result lasts. Throws a 503 if there is no room.
  std::shared_ptr<const std::string> keep(std::string text,
                                          const std::optional<std::string>& limited_token = {});

 private:
  Quota bytes_{max_bytes};
};

// An answer that is the same for everyone. It is made once for all who asked before the making began, so it
// is as fresh as an answer of their own.
class CommonAnswer {
 public:
  using Text = std::shared_ptr<const std::string>;

  Text get(const std::function<Text()>& make);

 private:
  std::atomic<std::uint64_t> asked_ = 0;
  std::mutex mutex_;
  std::uint64_t serves_below_ = 0;  // The askers that text_ is for.
  std::uint64_t served_ = 0;
  Text text_;
};

}  // namespace grove

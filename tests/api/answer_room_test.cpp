#include "nodes/api/answer_room.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/http/http_message.h"

namespace grove {
namespace {

TEST(UnsentAnswers, LargeOnesAreBoundedAndKeepNoSmallOneOut) {
  UnsentAnswers unsent;
  auto first = unsent.keep(std::string(UnsentAnswers::max_bytes - 1000, 'x'));
  const std::string large(UnsentAnswers::max_uncounted_bytes + 1, 'x');
  EXPECT_THROW(unsent.keep(large), HttpError);
  EXPECT_EQ(unsent.keep(large.substr(1))->size(), large.size() - 1);
  first.reset();
  EXPECT_EQ(*unsent.keep(large), large);
}

TEST(CommonAnswer, IsSharedButNeverOlderThanItsQuestion) {
  CommonAnswer answer;
  std::atomic<int> begun = 0;
  const auto make = [&] {
    const auto text = std::make_shared<const std::string>(std::to_string(++begun));
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    return text;
  };
  constexpr int askers = 16;
  constexpr int questions = 20;
  std::vector<std::jthread> threads;
  threads.reserve(askers);
  for (int asker = 0; asker < askers; ++asker) {
    threads.emplace_back([&] {
      for (int question = 0; question < questions; ++question) {
        const int before = begun;
        EXPECT_GT(std::stoi(*answer.get(make)), before);
      }
    });
  }
  threads.clear();
  EXPECT_LT(begun, askers * questions);
  EXPECT_EQ(answer.get(make).use_count(), 1) << "nothing is kept while nobody waits";
}

}  // namespace
}  // namespace grove

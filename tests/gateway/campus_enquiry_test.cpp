#include "gateway/host/campus_enquiry.h"

#include <gtest/gtest.h>

namespace grove::gateway {
namespace {

class CampusEnquiryTest : public ::testing::Test {
 protected:
  // Answers the open question as a leader with these slices would, two bytes at a time.
  std::vector<std::string> answer(std::uint32_t version,
                                  const std::map<SegmentId, std::string>& slices = {}) {
    const CampusEnquiry::Question question = enquiry.question().value();
    CampusReply reply{.number = question.number, .version = version};
    if (question.piece) {
      reply.slice_bytes = slices.at(question.piece->first).size();
      reply.piece = slices.at(question.piece->first).substr(question.piece->second, 2);
    }
    return enquiry.hear(reply);
  }

  void settle() {
    enquiry.note_version_in_use(1, 0);
    enquiry.review(0);
    answer(1);
  }

  static constexpr Micros later = 100 * second;
  CampusEnquiry enquiry;
};

TEST_F(CampusEnquiryTest, OnlyAQuestionFromAfterAnArrivalSettlesIt) {
  settle();
  EXPECT_FALSE(enquiry.review(later));
  enquiry.check_after(later);
  ASSERT_TRUE(enquiry.review(later + 1));
  enquiry.check_after(later + 2);
  answer(1);
  EXPECT_EQ(enquiry.checked_at(), later + 1);
  EXPECT_FALSE(enquiry.review(later + second));
  ASSERT_TRUE(enquiry.review(later + 3 * second));
  answer(1);
  EXPECT_GT(enquiry.checked_at(), later + 2);
  EXPECT_FALSE(enquiry.review(2 * later));
}

TEST_F(CampusEnquiryTest, NothingIsSettledWhileTheCollectorHasANewerCampus) {
  settle();
  enquiry.check_after(later);
  enquiry.review(later + 1);
  answer(2);
  EXPECT_LT(enquiry.checked_at(), later);
  enquiry.note_version_in_use(2, later + 2);
  ASSERT_TRUE(enquiry.review(later + 2));
  answer(2);
  EXPECT_GT(enquiry.checked_at(), later);
}

TEST_F(CampusEnquiryTest, AnEditDuringAFetchMixesNoVersions) {
  settle();
  enquiry.fetch(2, {3, 5});
  for (int piece = 0; piece < 3; ++piece) {
    ASSERT_TRUE(enquiry.review(later));
    ASSERT_TRUE(answer(2, {{3, "old3"}, {5, "old5"}}).empty());
  }
  std::vector<std::string> slices;
  while (slices.empty() && enquiry.review(later)) slices = answer(3, {{3, "new three"}, {5, "new five"}});
  EXPECT_EQ(slices, (std::vector<std::string>{"new three", "new five"}));
  enquiry.review(later);
  answer(3);
  enquiry.fetch(3, {3, 5});
  EXPECT_FALSE(enquiry.review(later)) << "no version is fetched twice";
}

TEST_F(CampusEnquiryTest, ASilentSegmentEndsAFetch) {
  settle();
  enquiry.fetch(2, {3});
  enquiry.review(later);
  ASSERT_TRUE(enquiry.review(2 * later));
  EXPECT_FALSE(enquiry.question().value().piece);
}

}  // namespace
}  // namespace grove::gateway

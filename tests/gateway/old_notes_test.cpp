// A journal of 0.8.0 has the notes of the spool that it was converted from, in the layouts of their releases.
#include <gtest/gtest.h>

#include "clients/devices/mqtt/subscriber.h"
#include "gateway/admission/input_notes.h"

namespace grove::gateway {
namespace {

TEST(OldNotes, ASessionOpensWhicheverFieldItsNoteEndsWith) {
  // A filter, a receipt of a broker that counts its ids up, and a retained value.
  Bytes note{1, 1, 1, '#', 0, 1, 2, 1, 7, 0, 99, 0, 1, 1, 1, 1, 5, 6};
  const std::vector<Bytes> later_fields{{},  {1, 5, 6},          {0}, {0}, {1, 1, 42}, {1}, {0}, {1, 5, 9, 9},
                                        {1}, {1, 1, 0, 0, 2, 0}, {8}, {9}};
  constexpr std::size_t place_of_told = 3;
  for (std::size_t place = 0; place < later_fields.size(); ++place) {
    std::ranges::copy(later_fields[place], std::back_inserter(note));
    mqtt::Subscriber subscriber({.login = {"id"}, .filters = {"#"}}, 1);
    subscriber.restore({&note, 1}, {});
    EXPECT_EQ(subscriber.is_told_of_starts(), place < place_of_told);
  }
}

TEST(OldNotes, AKeptClientIdHadNoOtherSession) {
  const auto id = KeptClientId::read(Bytes{1, 'a', 1, 'b'});
  EXPECT_EQ(id.used, "b");
  EXPECT_FALSE(id.had_other_session);
}

}  // namespace
}  // namespace grove::gateway

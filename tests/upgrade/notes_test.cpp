#include "upgrade/notes.h"

#include <gtest/gtest.h>

#include "clients/devices/mqtt/subscriber.h"
#include "gateway/admission/input_notes.h"

namespace grove::upgrade {
namespace {

std::vector<Bytes> converted(const std::string& key, const Bytes& note) {
  std::map<std::string, std::vector<Bytes>> notes{{key, {note}}};
  convert_notes(notes, {});
  return notes[key];
}

TEST(OldNotes, ASessionOpensWhicheverFieldItsNoteEndsWith) {
  // A filter, a receipt of a broker that counts its ids up, and a retained value.
  Bytes note{1, 1, 1, '#', 0, 1, 2, 1, 7, 0, 99, 0, 1, 1, 1, 1, 5, 6};
  const std::vector<Bytes> later_fields{{},  {1, 5, 6},          {0}, {0}, {1, 1, 42}, {1}, {0}, {1, 5, 9, 9},
                                        {1}, {1, 1, 0, 0, 2, 0}, {8}, {9}};
  constexpr std::size_t place_of_told = 3;
  for (std::size_t place = 0; place < later_fields.size(); ++place) {
    std::ranges::copy(later_fields[place], std::back_inserter(note));
    const std::vector<Bytes> notes = converted("mqtt host:1 id", note);
    ASSERT_TRUE(std::ranges::equal(note, std::span(notes.front()).first(note.size())));
    mqtt::Subscriber subscriber({.login = {"id"}, .filters = {"#"}}, 1);
    subscriber.restore(notes, {});
    EXPECT_EQ(subscriber.is_told_of_starts(), place < place_of_told);
    EXPECT_EQ(converted("mqtt host:1 id", notes.front()), notes);
  }
  EXPECT_EQ(converted("mqtt host:1 id", note).front(), note);
}

TEST(OldNotes, AKeptClientIdHadNoOtherSession) {
  const auto id = gateway::KeptClientId::read(converted("client id mqtt host:1 a", {1, 'a', 1, 'b'}).front());
  EXPECT_EQ(id.used, "b");
  EXPECT_FALSE(id.had_other_session);
}

TEST(OldNotes, WhatWasServedHadNoNewcomers) {
  const Bytes whole{3, 1, 1, 'a', 0};
  EXPECT_EQ(converted("served mqtt host:1 a", {3, 1, 1, 'a'}).front(), whole);
  EXPECT_EQ(converted("served mqtt host:1 a", whole).front(), whole);
}

}  // namespace
}  // namespace grove::upgrade

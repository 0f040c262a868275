#include <gmock/gmock.h>

#include "fuzz/mutation.h"
#include "store/block_cursor.h"
#include "store/compaction.h"
#include "store/copy.h"
#include "store/replica.h"

namespace grove::store {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

class Damage : public testing::Test {
 protected:
  Damage() {
    own.flush_all();
    peer.flush_all();
    blocks = own.store->snapshot().manifest().blocks;
  }

  // False if the store says that it cannot answer.
  bool check_answers() {
    try {
      model.check_all(own.store->snapshot());
      return true;
    } catch (const DamagedBlock&) {
      return false;
    }
  }

  void expect_mended(const BlockInfo& block) {
    ASSERT_THAT(own.store->damaged(), ElementsAre(block));
    own.fetch(peer.store->snapshot(), block);
    ASSERT_THAT(own.store->damaged(), IsEmpty());
    ASSERT_EQ(own.folder.content(block.name()), peer.folder.content(block.name()));
  }

  const Model model{5, 8};
  const Tuning tuning{.chunk_cells = 8, .page_bytes = 48, .tail_bytes = 1 << 16, .tail_period = never};
  Replica own{model, model.last_index(), tuning};
  Replica peer{model, model.last_index(), tuning};
  std::vector<BlockInfo> blocks;
};

TEST_F(Damage, AFlippedBitInAnyByteOfABlockIsFoundAndMended) {
  ASSERT_GE(blocks.front().depth, 2);
  for (const BlockInfo& block : blocks) {
    for (std::size_t byte = 0; byte < block.bytes && !HasFailure(); ++byte) {
      own.folder.content(block.name())[byte] ^= 1 << byte % 8;
      // No query reads the header.
      const bool is_in_header = byte < block_header(block.scope).size();
      EXPECT_EQ(check_answers(), is_in_header) << block.name() << ", byte " << byte;
      if (is_in_header) own.store->scrub();
      expect_mended(block);
    }
  }
  EXPECT_TRUE(check_answers());
}

TEST_F(Damage, AMissingOrShortBlockIsKnownAtTheStart) {
  own.folder.remove(blocks[0].name());
  own.restart();
  expect_mended(blocks[0]);
  own.folder.content(blocks[1].name()).pop_back();
  own.restart();
  expect_mended(blocks[1]);
  own.folder.remove(blocks[0].name());
  own.restart();
  EXPECT_FALSE(check_answers());
}

TEST_F(Damage, AFlippedBitInAnyByteOfTheManifestCostsNothing) {
  const Bytes sound = encode_manifest(read_manifest(own.folder));
  for (std::uint8_t& byte : own.folder.content(manifest_name)) {
    byte ^= 4;
    ASSERT_EQ(encode_manifest(read_manifest(own.folder)), sound);
    byte ^= 4;
  }
}

TEST_F(Damage, ARuinedManifestDeletesNoBlockAndAPeerReplacesIt) {
  std::ranges::fill(own.folder.content(manifest_name), 0);
  EXPECT_THAT([&] { own.restart(); }, ThrowsMessage<UserError>(HasSubstr("cannot read the manifest")));
  own.folder.remove(manifest_name);
  own.restart();
  ASSERT_TRUE(own.store->install(peer.store->snapshot().manifest()));
  EXPECT_EQ(own.store->flushed(), model.last_index());
  EXPECT_TRUE(check_answers());
}

TEST_F(Damage, ALaterFormatIsRefusedByName) {
  Bytes bytes = encode_manifest({});
  bytes.resize(bytes.size() - checksum_bytes);
  std::ranges::find(bytes, '\n')[1] = 2;
  append_checksum(bytes, 0);
  EXPECT_THAT([&] { decode_manifest(bytes); }, ThrowsMessage<UserError>(HasSubstr("format 2")));
}

TEST_F(Damage, ItDoesNotSpreadToACopy) {
  peer.folder.content(blocks[0].name())[200] ^= 1;
  EXPECT_THROW(own.fetch(peer.store->snapshot(), blocks[0]), DamagedBlock);
  MemoryFolder backup;
  EXPECT_THROW(copy_store(peer.folder, backup), DamagedBlock);
  EXPECT_THAT(backup.list(), IsEmpty());
  own.restart();
  EXPECT_TRUE(check_answers());
}

TEST_F(Damage, TheNextBackupMendsAnEarlierOne) {
  MemoryFolder backup;
  copy_store(own.folder, backup);
  backup.content(blocks[0].name())[200] ^= 1;
  EXPECT_EQ(copy_store(own.folder, backup), blocks[0].bytes);
  model.check_all(Snapshot::of_folder(backup));
}

TEST_F(Damage, APeerThatCutsDifferentlyStillMendsIt) {
  Replica other(model, model.last_index(), {.chunk_cells = 3, .tail_bytes = 1});
  other.flush_all();
  own.folder.content(blocks[0].name())[200] ^= 1;
  ASSERT_FALSE(check_answers());
  ASSERT_TRUE(own.copy_from(other.store->snapshot()));
  EXPECT_TRUE(check_answers());
}

TEST_F(Damage, CompactionNeitherHidesItNorStopsForIt) {
  Replica lazy(model, 0, {.tail_bytes = 1});
  Replica twin(model, 0, lazy.tuning);
  for (Replica* replica : {&lazy, &twin}) {
    while (model.append_next(*replica->store)) replica->store->flush();
  }
  const BlockInfo input =
      due_merges(lazy.store->snapshot().manifest(), lazy.tuning, lazy.folder.room).front().front();
  lazy.folder.content(input.name()).back() ^= 1;
  EXPECT_THROW(lazy.store->compact(), DamagedBlock);
  EXPECT_TRUE(lazy.store->compact());
  settle(*lazy.store);
  EXPECT_THAT(lazy.store->damaged(), ElementsAre(input));

  lazy.fetch(twin.store->snapshot(), input);
  settle(*lazy.store);
  settle(*twin.store);
  EXPECT_EQ(lazy.folder.list(), twin.folder.list());
}

// A page on a random path from the root.
PagePlace random_page(const Block& block, sim::Random& random) {
  PagePlace place = block.info().root;
  for (std::uint64_t left = random.below(block.info().depth + 1); left > 0; --left) {
    Bytes content;
    block.read_page(place, content);
    IndexEntry entry{};
    std::memcpy(&entry, &content[random.below(content.size() / sizeof entry) * sizeof entry], sizeof entry);
    place = entry.place();
  }
  return place;
}

// The answers may be anything here. Reading must end, and the sanitizers judge the rest.
TEST_F(Damage, ChangedPagesWithRightChecksumsBreakNoReader) {
  const BlockInfo& block = blocks.front();
  const Block sound(peer.folder, block);
  std::uint64_t refused = 0;
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(5000); ++seed) {
    sim::Random random(seed);
    const PagePlace place = random_page(sound, random);
    Bytes page;
    sound.read_page(place, page);
    fuzz::mutate(page, random);
    page.resize(place.size - checksum_bytes);
    append_checksum(page, extend_digest(0, block_header(block.scope)) + place.offset);
    Bytes& file = own.folder.content(block.name()) = peer.folder.content(block.name());
    std::ranges::copy(page, &file[place.offset]);
    try {
      const Snapshot snapshot = own.store->snapshot();
      MemoryFolder scratch;
      if (random.one_in(2))
        merge_blocks(scratch, std::span(snapshot.flushed().blocks).first(1), tuning, uninterrupted);
      Table table;
      read_rounds(snapshot, Columns::each_of({{0, 1, 2, 3, 4, 5}}),
                  snapshot.occupied({0, no_round}, 100).ranges(), table);
      snapshot.last_occupied({0, no_round}, random.below(6));
    } catch (const DamagedBlock&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 1000);
}

TEST_F(Damage, AChangedManifestWithARightChecksumBreaksNoReader) {
  const Bytes sound = encode_manifest(read_manifest(own.folder));
  std::uint64_t refused = 0;
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(5000); ++seed) {
    sim::Random random(seed);
    Bytes bytes(sound.begin(), sound.end() - checksum_bytes);
    fuzz::mutate(bytes, random);
    append_checksum(bytes, 0);
    ByteWriter(own.folder.content(manifest_name) = bytes).raw(bytes);
    try {
      const Snapshot snapshot = Snapshot::of_folder(own.folder);
      read_total(snapshot, Columns::sum_of({{0, 3}}),
                 {{snapshot.answerable({random.below(9000), no_round})}});
      snapshot.first_occupied({0, no_round});
    } catch (const UserError&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace grove::store

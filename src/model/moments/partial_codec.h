#pragma once

#include <limits>

#include "model/moments/cover_slots.h"
#include "model/moments/record_codec.h"

// A stream of partials: one direction of a connection, or a chapter of the log. It spells each cover out
// once, and sends records as their differences from what it has come to expect.
namespace grove {

// With this and the partial itself, a decoder in the encoder's own process need not decode the partial's
// records, extremes and bands. It ends in the same state as a decoder that does.
struct PartialEcho {
  std::size_t coded_bytes = 0;  // Of those three.
  SharedModels models;          // As the partial has left them.
};

// A partial's records, extremes and bands as some stream has coded them. Another stream whose models are the
// same can pass these bytes on, and need not code anything.
struct PartialCoding {
  RecordForm form = RecordForm::plain;
  bool follows = false;  // Whether the models had last seen the round before.
  SharedModels before;
  SharedModels after;
  Bytes bytes;

  std::size_t size_bytes() const {
    return bytes.size() + after->size() * sizeof(ModelGroup) / ModelGroup::lanes;
  }
};

class PartialEncoder {
 public:
  struct Written {
    std::size_t record_bytes = 0;
    bool dropped_skips = false;
  };

  PartialEncoder() = default;
  explicit PartialEncoder(CoverMemory memory) : slots_(memory) {}
  explicit PartialEncoder(RecordOrder order) : slots_(order) {}

  // Leaves partial.skips out if they take more than max_skip_bytes.
  Written encode(ByteWriter& out, const Partial& partial,
                 std::size_t max_skip_bytes = std::numeric_limits<std::size_t>::max());
  // For the log. `coding` is what a decoder gave with this very partial.
  void pass_on(ByteWriter& out, const Partial& partial, const PartialCoding& coding);

  // Of the partial that it has just encoded.
  PartialEcho echo() const { return {last_coded_bytes_, slots_.last_used().models}; }

  // How many bytes of records in memory have lately come to `coded_bytes`.
  std::size_t record_bytes_for(std::size_t coded_bytes) const;

 private:
  Written write(ByteWriter& out, const Partial& partial, std::size_t max_skip_bytes,
                const PartialCoding* coding);

  CoverSlots slots_;
  Round last_end_ = 0;
  std::size_t last_coded_bytes_ = 0;
  // Both fade, so they tell of the last few partials.
  std::size_t recent_record_bytes_ = 0;
  std::size_t recent_coded_bytes_ = 0;
};

// Must see every partial that its encoder wrote, in order, and is of no use after it has thrown
// MalformedInput.
class PartialDecoder {
 public:
  PartialDecoder() = default;
  explicit PartialDecoder(CoverMemory memory) : slots_(memory) {}
  explicit PartialDecoder(RecordOrder order) : slots_(order) {}

  // Reuses the memory of `partial`.
  void decode(ByteReader& in, Partial& partial);
  // The same, and it returns the coding if that is worth its memory.
  std::unique_ptr<const PartialCoding> decode_with_coding(ByteReader& in, Partial& partial);
  // The same, if `in` is at the bytes that its encoder has made of `original`.
  void decode(ByteReader& in, Partial& partial, Partial original, PartialEcho echo);

  void save(ByteWriter& out) const;
  // What was saved before there were waves has no state of theirs.
  void load(ByteReader& in, bool has_waves = true);

 private:
  // All that comes before a partial's records.
  struct Head {
    CoverSlots::Slot& slot;
    RecordForm form;
    bool follows;
    bool has_waves;
  };

  Head decode_head(ByteReader& in, Partial& partial);
  static void decode_sums(ByteReader& in, const Head& head, Partial& partial);
  static void decode_waves(ByteReader& in, const Head& head, Partial& partial);

  CoverSlots slots_;
  Round last_end_ = 0;
};

}  // namespace grove

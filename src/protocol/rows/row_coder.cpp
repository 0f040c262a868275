#include "protocol/rows/row_coder.h"

#include "base/assert.h"
#include "model/moments/partial.h"
#include "protocol/rows/presence.h"

namespace grove {
namespace {

// A block's first byte is its form of presence, whether it is plain, and its rows less one.
constexpr unsigned presence_mask = 3;
constexpr unsigned plain_flag = 4;
constexpr unsigned rows_shift = 3;
constexpr std::size_t max_block_rows = 32;
// Keeps a block's arrays in the nearest cache.
constexpr std::size_t usual_block_cells = 4096;
constexpr std::size_t max_frame_cells = 65536;

struct FieldArrays {
  Padded<std::uint16_t> values;
  Padded<std::uint16_t> lengths;

  BitFields with_room(std::size_t count) { return {values.with_room(count), lengths.with_room(count)}; }
};

// Shared by a thread's coders, which may be thousands.
struct Scratch {
  Padded<Cell> cells;
  Padded<std::uint8_t> bitmap, prefix_lengths, spread_lengths, packed;
  FieldArrays prefixes, suffixes, plain;
  Bytes block;
};

Scratch& thread_scratch() {
  thread_local Scratch scratch;
  return scratch;
}

// A prefix is some zeros and a one. This is what one byte of them holds.
struct PrefixByte {
  std::uint64_t lengths = 0;  // A byte for each prefix that ends here.
  std::uint8_t count = 0;
  std::uint8_t open_zeros = 0;
};

constexpr std::array<PrefixByte, 256> prefix_bytes = [] {
  std::array<PrefixByte, 256> table;
  for (unsigned byte = 0; byte < table.size(); ++byte) {
    PrefixByte& entry = table[byte];
    for (unsigned bit = 0; bit < 8; ++bit) {
      ++entry.open_zeros;
      if ((byte >> bit) % 2 == 0) continue;
      entry.lengths |= std::uint64_t{entry.open_zeros} << 8 * entry.count++;
      entry.open_zeros = 0;
    }
  }
  return table;
}();

void read_prefix_lengths(ByteReader& in, std::size_t count, std::uint8_t* lengths) {
  const ByteView bytes = ByteReader(in).rest();
  std::size_t used = 0;
  std::size_t found = 0;
  for (std::uint64_t open_zeros = 0; found < count && used < bytes.size(); ++used) {
    const PrefixByte& entry = prefix_bytes[bytes[used]];
    if (entry.count == 0) [[unlikely]] {
      open_zeros += 8;
      require_format(open_zeros <= cell_bits, "a reading's code is too long");
      continue;
    }
    const std::uint64_t some = entry.lengths + open_zeros;
    std::memcpy(lengths + found, &some, sizeof some);
    found += entry.count;
    open_zeros = entry.open_zeros;
  }
  require_format(found == count, "a block has more or fewer codes than readings");
  in.raw(used);
}

}  // namespace

RowCoder::RowCoder(const RowLayout& layout, const RowKernels& kernels)
    : kernels_(&kernels),
      columns_(layout.columns()),
      plain_row_bytes_(layout.plain_bytes()),
      models_((columns_ + vector_cells - 1) / vector_cells) {
  GROVE_ASSERT(columns_ > 0);
  for (std::size_t column = 0; column < columns_; ++column)
    models_[column / vector_cells].plain_bits[column % vector_cells] = layout.column_bits()[column];
}

std::size_t RowCoder::max_rows() const {
  return std::clamp<std::size_t>(max_frame_cells / columns_, 1, max_partial_rounds);
}

std::size_t RowCoder::encode(ByteWriter& out, std::span<const Cell> rows, std::size_t max_bytes) {
  GROVE_ASSERT(!rows.empty() && rows.size() % columns_ == 0);
  const std::size_t end = std::min(rows.size() / columns_, max_rows());
  const std::size_t block_rows = std::min(usual_block_cells / columns_ + 1, max_block_rows);
  std::size_t done = 0;
  std::size_t size = 0;
  do {
    // The values may turn to noise at any time.
    const std::size_t count = std::min({end - done, block_rows, (max_bytes - size) / plain_row_bytes_ + 1});
    const ByteView block = encode_block(rows.subspan(done * columns_, count * columns_));
    out.raw(block);
    size += block.size();
    done += count;
  } while (done < end && size < max_bytes);
  return done;
}

ByteView RowCoder::encode_block(std::span<const Cell> rows) {
  Scratch& scratch = thread_scratch();
  const std::size_t count = rows.size();
  const Block block{models_.data(), columns_, count / columns_};
  Cell* cells = scratch.cells.with_room(count);
  std::ranges::copy(rows, cells);

  Bytes& out = scratch.block;
  out.resize(1);
  std::uint8_t* bitmap = scratch.bitmap.with_room(whole_bytes(count));
  const PresenceForm form =
      encode_presence(out, bitmap, count, kernels_->mark_present({cells, count}, bitmap));

  const BitFields prefixes = scratch.prefixes.with_room(count);
  const BitFields suffixes = scratch.suffixes.with_room(count);
  const BitFields plain = scratch.plain.with_room(count);
  kernels_->predict(block, cells, prefixes, suffixes, plain);
  const auto size_of = [&](BitFields fields) {
    return whole_bytes(kernels_->total_length({fields.lengths, count}));
  };
  const auto append = [&](BitFields fields) {
    std::uint8_t* packed = scratch.packed.with_room(count * sizeof(std::uint16_t));
    ByteWriter(out).raw({packed, kernels_->pack(fields, count, packed)});
  };
  const bool is_plain = size_of(plain) <= size_of(prefixes) + size_of(suffixes);
  if (!is_plain) append(prefixes);
  append(is_plain ? plain : suffixes);
  out[0] = static_cast<unsigned>(form) | (is_plain ? plain_flag : 0) | (block.rows - 1) << rows_shift;
  return out;
}

std::size_t RowCoder::decode(ByteView in, Padded<Cell>& rows) {
  std::uint8_t* padded = thread_scratch().packed.with_room(in.size());
  std::ranges::copy(in, padded);
  ByteReader blocks({padded, in.size()});
  std::size_t done = 0;
  do {
    const std::uint8_t head = blocks.raw(1).front();
    const Block block{models_.data(), columns_, (head >> rows_shift) + 1U};
    require_format(done + block.rows <= max_rows(), "a frame of readings has too many rounds");
    decode_block(blocks, head, block, rows.with_room((done + block.rows) * columns_) + done * columns_);
    done += block.rows;
  } while (!blocks.done());
  return done;
}

void RowCoder::decode_block(ByteReader& in, std::uint8_t head, Block block, Cell* cells) {
  Scratch& scratch = thread_scratch();
  const std::size_t count = block.cells();
  const bool is_plain = (head & plain_flag) != 0;
  std::uint8_t* bitmap = scratch.bitmap.with_room(whole_bytes(count));
  const std::size_t present =
      decode_presence(in, static_cast<PresenceForm>(head & presence_mask), count, bitmap);

  std::uint8_t* prefix_lengths = scratch.prefix_lengths.with_room(count);
  if (is_plain) {
    std::fill_n(prefix_lengths, present, 1);
  } else {
    read_prefix_lengths(in, present, prefix_lengths);
  }
  if (present < count) {
    kernels_->spread(prefix_lengths, {bitmap, whole_bytes(count)}, scratch.spread_lengths.with_room(count));
    prefix_lengths = scratch.spread_lengths.data();
  }
  const BitFields fields = scratch.suffixes.with_room(count);
  kernels_->measure(block, is_plain, prefix_lengths, fields.lengths);
  in.raw(kernels_->unpack(ByteReader(in).rest(), fields, count));
  kernels_->restore(block, is_plain, prefix_lengths, fields, cells);
}

}  // namespace grove

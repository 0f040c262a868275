#pragma once

#include <functional>

#include "store/block_format.h"
#include "store/coded_chunks.h"
#include "store/tuning.h"

namespace grove::store {

// Makes a block's bytes in one pass, holding only a page for each level of the index.
class BlockWriter {
 public:
  using Sink = std::function<void(ByteView)>;

  BlockWriter(const BlockScope& scope, const Tuning& tuning, Sink sink);

  // It comes after all earlier ones in order of series and slot.
  void add(const CodedChunk& chunk);
  void add(const CodedChunks& chunks);
  // Requires a cell.
  BlockInfo finish();

 private:
  struct OpenPage {
    Bytes content;
    CellKey last;
  };

  void write(ByteView bytes);
  PagePlace write_page(std::size_t height);
  void close_page(std::size_t height);

  Tuning tuning_;
  Sink sink_;
  BlockInfo info_;
  std::uint64_t seed_ = 0;
  std::optional<CellKey> last_;
  std::vector<OpenPage> pages_{1};  // By height: the chunks, and then the index up to its root.
};

}  // namespace grove::store

#pragma once

#include "store/memory_folder.h"
#include "store/model.h"

namespace grove::store {

// A store that has applied a model's log up to an entry.
struct Replica {
  Replica(const Model& model, LogIndex through, const Tuning& own_tuning) : tuning(own_tuning) {
    restart();
    model.fill(*store, through);
  }

  void restart() { store.emplace(folder, tuning); }

  void flush_all() {
    store->seal();
    settle(*store);
  }

  // In pieces, as over a network.
  void fetch(const Snapshot& peer, const BlockInfo& block) {
    store->receive(block, [&](absl::FunctionRef<void(ByteView)> take) {
      for (std::uint64_t offset = 0; offset < block.bytes; offset += 100) {
        Bytes piece(std::min<std::uint64_t>(100, block.bytes - offset));
        peer.flushed().find(block)->read_bytes(offset, piece);
        take(piece);
      }
    });
  }

  bool copy_from(const Snapshot& peer) {
    const Manifest manifest = decode_manifest(encode_manifest(peer.manifest()));
    for (const BlockInfo& block : store->lacking(manifest)) fetch(peer, block);
    return store->install(manifest);
  }

  Tuning tuning;
  MemoryFolder folder;
  std::optional<Store> store;
};

}  // namespace grove::store

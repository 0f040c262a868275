#include "results/chapter_decoder.h"

#include <algorithm>

#include "results/accepted_partials.h"

namespace grove {

DecodedEntry ChapterDecoder::decode(const Chapter& chapter, LogIndex index, ByteView bytes,
                                    const Campus* /*campus*/) {
  LogEntry entry = reader_.read(bytes);
  const auto is_rejected = [&](std::uint32_t position) {
    return std::ranges::binary_search(chapter.rejected, Chapter::Rejection{index, position});
  };
  DecodedEntry decoded{.index = index, .rounds = {no_round, 0}};
  for_each_accepted_partial(entry, is_rejected, [&](Partial& partial) {
    decoded.rounds = {std::min(decoded.rounds.first, partial.rounds.first),
                      std::max(decoded.rounds.end, partial.rounds.end)};
    count(partial);
    decoded.partials.push_back(std::move(partial));
  });
  decoded.partials.shrink_to_fit();
  decoded_bytes_ += sizeof decoded;
  return decoded;
}

void ChapterDecoder::count(const Partial& partial) {
  decoded_bytes_ += partial.size_bytes();
  const Cover& cover = *partial.cover;
  if (partial.cover.use_count() == 1) {
    decoded_bytes_ += decoded_size(cover);
  } else if (shared_covers_.insert(&cover).second) {
    decoded_bytes_ += decoded_size(cover) + cover.series.size() * sizeof(SeriesModel);
  }
}

}  // namespace grove

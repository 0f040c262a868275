#include "model/moments/partial_codec.h"

#include <utility>

#include "base/assert.h"
#include "model/moments/band_codec.h"
#include "model/moments/cover_codec.h"
#include "model/moments/extremes_codec.h"
#include "model/moments/name_codec.h"

namespace grove {
namespace {

// A partial's first byte is its RecordForm plus these.
enum Flag : std::uint8_t {
  new_cover = 4,
  silence_changes = 8,
  has_skips = 16,
  lacks_names = 32,
  has_waves = 64,
  has_models = 128,  // Only in the log.
  all_flags = 255
};
constexpr unsigned form_mask = new_cover - 1;

// If calm values turn to noise, one frame is at most this many times what was asked for.
constexpr std::size_t max_expected_gain = 6;
// An empty partial is a few bytes that stand for any number of records. No cover and block are near this.
constexpr std::size_t max_record_bytes = std::size_t{256} << 20;

// Keeping a coding copies the models, which costs about as much as coding one round.
constexpr std::uint32_t least_rounds_to_pass_on = 4;
// Models take about as many bytes and as much time as 15 rounds do, so only a cover in steady use gets them.
constexpr Round recoded_rounds_before_models = 48;

}  // namespace

PartialEncoder::Written PartialEncoder::encode(ByteWriter& out, const Partial& partial,
                                               std::size_t max_skip_bytes) {
  return write(out, partial, max_skip_bytes, nullptr);
}

void PartialEncoder::pass_on(ByteWriter& out, const Partial& partial, const PartialCoding& coding) {
  GROVE_ASSERT(!slots_.is_of_link() && coding.before->size() == partial.cover->series.size());
  write(out, partial, std::numeric_limits<std::size_t>::max(), &coding);
}

PartialEncoder::Written PartialEncoder::write(ByteWriter& out, const Partial& partial,
                                              std::size_t max_skip_bytes, const PartialCoding* coding) {
  const std::optional<std::size_t> position = slots_.find(partial.cover);
  Bytes new_cover_bytes;
  if (ByteWriter cover_out(new_cover_bytes); !position) encode_new_cover(cover_out, *partial.cover, slots_);
  CoverSlots::Slot& slot = position ? slots_.use(*position) : slots_.add(partial.cover);
  bool follows = std::exchange(slot.next_round, partial.rounds.end) == partial.rounds.first;

  const bool is_out_of_step =
      coding != nullptr && (follows != coding->follows || !slot.models->has_learnt_the_same(*coding->before));
  const bool sends_models = is_out_of_step && slot.recoded_rounds >= recoded_rounds_before_models;
  CodedRecords records;
  ByteView extremes;
  ByteView bands;
  if (coding == nullptr || (is_out_of_step && !sends_models)) {
    records = encode_records(partial, slot.models.edit(), follows, !partial.waves.empty());
    if (!partial.cover->with_extremes.empty()) extremes = encode_extremes(partial, slot.models->order());
    bands = encode_bands(partial);
    if (is_out_of_step) slot.recoded_rounds += partial.round_count();
  } else {
    records = {coding->form, coding->bytes};
    follows = coding->follows;
    slot.models = coding->after;
    slot.recoded_rounds = 0;
  }

  const ByteView skips =
      partial.skips.empty() || max_skip_bytes == 0 ? ByteView{} : encode_single_skips(partial);
  const bool sends_skips = !skips.empty() && skips.size() <= max_skip_bytes;
  const bool drops_skips = !partial.skips.empty() && !sends_skips;
  const bool changes_silence = partial.silent != slot.silent;
  out.number(static_cast<unsigned>(records.form) | (position ? 0 : new_cover) |
             (changes_silence ? silence_changes : 0) | (sends_skips ? has_skips : 0) |
             (drops_skips || !partial.names_all ? lacks_names : 0) | (partial.waves.empty() ? 0 : has_waves) |
             (sends_models ? has_models : 0));
  out.number(
      zigzag(static_cast<std::int64_t>(partial.rounds.first - std::exchange(last_end_, partial.rounds.end))));
  out.number(partial.round_count());
  if (position) {
    out.number(*position);
  } else {
    out.raw(new_cover_bytes);
  }
  if (changes_silence) encode_changes(out, std::exchange(slot.silent, partial.silent), partial.silent);
  if (sends_skips) out.raw(skips);
  if (sends_models) {
    grove::encode(out, follows);
    coding->before->save(out);
  }
  out.raw(records.bytes);
  out.raw(extremes);
  out.raw(bands);

  last_coded_bytes_ = records.bytes.size() + extremes.size() + bands.size();
  std::size_t coded_bytes = last_coded_bytes_;
  std::size_t record_bytes = partial.cover->plain_bytes_per_round() * partial.round_count();
  if (!partial.waves.empty()) {
    const std::size_t before = out.size();
    slot.waves.encode(out, partial, *slot.models, follows);
    coded_bytes += out.size() - before;
    for (const Partial& wave : partial.waves)
      record_bytes += wave.cover->plain_bytes_per_round() * wave.round_count();
  }
  recent_record_bytes_ += record_bytes - recent_record_bytes_ / 4;
  recent_coded_bytes_ += coded_bytes - recent_coded_bytes_ / 4;
  return {coded_bytes, drops_skips};
}

std::size_t PartialEncoder::record_bytes_for(std::size_t coded_bytes) const {
  return std::clamp(coded_bytes * recent_record_bytes_ / (recent_coded_bytes_ + 1), coded_bytes,
                    coded_bytes * max_expected_gain);
}

PartialDecoder::Head PartialDecoder::decode_head(ByteReader& in, Partial& partial) {
  const auto flags = in.number<unsigned>(slots_.is_of_link() ? has_models - 1 : all_flags);
  const Round first = last_end_ + static_cast<Round>(unzigzag(in.number()));
  partial.rounds = {first, last_end_ = first + in.number(max_partial_rounds)};
  require_format(!partial.rounds.empty() && partial.rounds.end <= no_round,
                 "a partial has impossible rounds");

  const bool is_new = (flags & new_cover) != 0;
  const std::size_t position = is_new ? 0 : in.number<std::size_t>();
  require_format(is_new || position < slots_.size(), "a partial refers to a cover that was never named");
  CoverSlots::Slot& slot = is_new ? slots_.add(decode_new_cover(in, slots_)) : slots_.use(position);
  partial.cover = slot.cover;
  require_format(partial.unpacked_bytes() <= max_record_bytes, "a partial is too large");

  if ((flags & silence_changes) != 0) {
    slot.silent = decode_changes(in, slot.silent);
    for (const SensorRange range : slot.silent.ranges())
      require_format(slot.cover->sensors.contains(range), "a silent sensor is outside its cover");
  }
  partial.silent = slot.silent;
  partial.names_all = (flags & lacks_names) == 0;
  partial.skips.clear();
  if ((flags & has_skips) != 0) decode_single_skips(in, partial);
  bool follows = std::exchange(slot.next_round, partial.rounds.end) == first;
  if ((flags & has_models) != 0) {
    grove::decode(in, follows);
    slot.models.edit().load(in);
  }
  return {slot, static_cast<RecordForm>(flags & form_mask), follows, (flags & has_waves) != 0};
}

void PartialDecoder::decode_waves(ByteReader& in, const Head& head, Partial& partial) {
  if (!head.has_waves) return partial.waves.clear();
  head.slot.waves.decode(in, partial, *head.slot.models, head.follows, max_record_bytes);
}

void PartialDecoder::decode_sums(ByteReader& in, const Head& head, Partial& partial) {
  decode_records(in, head.form, head.slot.models.edit(), head.follows, partial, head.has_waves);
  if (partial.cover->with_extremes.empty()) {
    partial.extremes.clear();
  } else {
    decode_extremes(in, partial, head.slot.models->order());
  }
  decode_bands(in, partial);
}

void PartialDecoder::decode(ByteReader& in, Partial& partial) {
  const Head head = decode_head(in, partial);
  decode_sums(in, head, partial);
  decode_waves(in, head, partial);
}

std::unique_ptr<const PartialCoding> PartialDecoder::decode_with_coding(ByteReader& in, Partial& partial) {
  const Head head = decode_head(in, partial);
  std::optional<SharedModels> before;
  if (partial.round_count() >= least_rounds_to_pass_on && head.form != RecordForm::empty)
    before = head.slot.models;
  const ByteView input = ByteReader(in).rest();
  decode_sums(in, head, partial);
  const ByteView coded = input.first(input.size() - in.remaining());
  decode_waves(in, head, partial);
  // The leader bounds its entries by what their partials take in memory.
  if (!before || coded.size() > partial.unpacked_bytes()) return nullptr;
  return std::make_unique<const PartialCoding>(
      PartialCoding{head.form, head.follows, *before, head.slot.models, Bytes(coded.begin(), coded.end())});
}

// Waves are decoded all the same. They have no plain form, so a faulty relay's might not come back as they
// were, and this decoder would then differ from the others.
void PartialDecoder::decode(ByteReader& in, Partial& partial, Partial original, PartialEcho echo) {
  const Head head = decode_head(in, partial);
  GROVE_ASSERT(partial.rounds == original.rounds && partial.cover->hash == original.cover->hash &&
               head.slot.models->size() == echo.models->size());
  in.raw(echo.coded_bytes);
  head.slot.models = std::move(echo.models);
  partial.records = std::move(original.records);
  partial.extremes = std::move(original.extremes);
  partial.band_counts = std::move(original.band_counts);
  decode_waves(in, head, partial);
}

void PartialDecoder::save(ByteWriter& out) const {
  slots_.save(out);
  out.number(last_end_);
}

void PartialDecoder::load(ByteReader& in, bool has_waves) {
  slots_.load(in, has_waves);
  last_end_ = in.number(no_round);
}

}  // namespace grove

#pragma once

#include "model/moments/partial.h"
#include "model/moments/series_models.h"

namespace grove {

enum class RecordForm : std::uint8_t {
  plain,    // Every field in its full width.
  full,     // Residuals of the sums. Nobody skips.
  counted,  // Residuals of the counts and the sums.
  empty,    // Nothing, since everybody skips.
  // Counts where they change, and residuals of the sums. It takes the place of `counted` beside waves, whose
  // counts move in steps, as senders come and go.
  stepped,
};

struct CodedRecords {
  RecordForm form = RecordForm::plain;
  ByteView bytes;  // Until the thread codes more.
};

// The models are those of the partial's cover. `follows` says that they last saw the round before.
// The result is never longer than the plain form.
CodedRecords encode_records(const Partial& partial, SeriesModels& models, bool follows,
                            bool has_waves = false);
// A wave's are always stepped.
ByteView encode_wave_records(const Partial& wave, SeriesModels& models, bool follows);
// Fills partial.records, for its rounds and cover. Throws MalformedInput.
void decode_records(ByteReader& in, RecordForm form, SeriesModels& models, bool follows, Partial& partial,
                    bool has_waves = false);

}  // namespace grove

#include "upgrade/checkpoint.h"

namespace grove::upgrade {

Bytes first_checkpoint(const LogSurvey& survey) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.number(old::checkpoint_format_version);
  survey.end.ledger.save(out);
  survey.end.reader.save(out);
  survey.activity.save(out);
  return bytes;
}

}  // namespace grove::upgrade

#include "gateway/mqtt/detours.h"

#include "gateway/admission/input_notes.h"

namespace grove::gateway {
namespace {

std::set<std::string> noted_sensors(const Spool& spool, const std::string& session) {
  std::set<std::string> sensors;
  for (const Bytes& note : spool.notes(detours_key_prefix + session)) {
    for (ByteReader in(note); !in.done();) sensors.insert(in.text());
  }
  return sensors;
}

}  // namespace

void Detours::restore(const Spool& spool, const std::string& session,
                      const std::vector<std::string>& left_out) {
  session_ = session;
  own_ = noted_sensors(spool, session);
  for (const std::string& other : left_out) others_[other] = noted_sensors(spool, other);
}

void Detours::end_own(std::vector<InputNote>& notes) {
  own_.clear();
  notes.push_back({detours_key_prefix + session_, true, {}});
}

void Detours::note(const Batch& batch, std::vector<InputNote>& notes) {
  for (auto& [session, sensors] : others_) {
    Bytes news;
    for (const Batch::Offer& offer : batch.offers) {
      const std::string& name = batch.table().sensors()[offer.sensor].name;
      if (sensors.insert(name).second) ByteWriter(news).text(name);
    }
    if (!news.empty()) notes.push_back({detours_key_prefix + session, false, std::move(news)});
  }
}

}  // namespace grove::gateway

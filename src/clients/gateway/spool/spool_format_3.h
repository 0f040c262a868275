#pragma once

#include "clients/gateway/spool/spooled_lease.h"

namespace grove::gateway {

// Format 3 knew only a gateway's last lease, and no histories.
inline Lineage read_lineage_of_format_3(ByteReader& in, const LeaseTerms& terms) {
  Lineage lineage;
  const std::uint64_t token = in.number();
  const std::uint64_t incarnation = in.number();
  decoded<Micros>(in);  // When it was granted.
  if (token != 0) lineage.pedigree.add({0, incarnation, terms.sensor_set()});
  decode(in, lineage.open_from);
  decode(in, lineage.holds);
  decode(in, lineage.taken);
  decode(in, lineage.ends_service);
  lineage.is_stranded = !lineage.holds.empty();
  return lineage;
}

}  // namespace grove::gateway

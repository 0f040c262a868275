#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "gateway/spool/spool_disk.h"

namespace grove::testing {

// A gateway's disk, whose writes can be cut short between their parts.
class MemorySpoolDisk final : public gateway::SpoolDisk {
 public:
  static constexpr unsigned parts_of_a_write = 4;

  void replay(const std::function<void(unsigned, ByteView)>& visit) override {
    for (const Bytes& record : records) visit(format, record);
  }
  Bytes read_page(gateway::PageKey key) override { return pages.contains(key) ? pages.at(key) : Bytes(); }
  std::optional<std::uint64_t> page_before(gateway::PageKey key) override {
    const auto next = pages.lower_bound(key);
    if (next == pages.begin() || std::prev(next)->first.token != key.token) return std::nullopt;
    return std::prev(next)->first.number;
  }
  void write(const gateway::SpoolWrite& write) override { write_parts(write, parts_of_a_write); }

  void write_parts(const gateway::SpoolWrite& write, unsigned parts) {
    if (parts >= 1)
      write.undelivered.for_each([&](const gateway::Undelivered& one) { undelivered.push_back(one); });
    if (parts >= 2 && !write.changes.empty()) records.push_back(write.changes);
    if (parts < 3 || !write.checkpoint) return;
    std::erase_if(pages, [&](const auto& page) {
      return std::ranges::none_of(write.checkpoint->first_kept, [&](gateway::PageKey first) {
        return first.token == page.first.token && first <= page.first;
      });
    });
    for (const auto& [key, bytes] : write.checkpoint->pages) pages[key] = bytes;
    if (parts < 4) return;
    records = {write.checkpoint->snapshot};
    format = gateway::spool_format;
  }

  std::vector<gateway::Undelivered> undelivered;
  unsigned format = gateway::spool_format;
  std::vector<Bytes> records;
  std::map<gateway::PageKey, Bytes> pages;
};

}  // namespace grove::testing

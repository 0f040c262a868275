#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "io/deploy/files.h"
#include "lab/cluster/lab.h"
#include "lab/cluster/placement.h"

namespace grove::lab {

std::vector<std::string> read_hosts(const std::string& list) {
  std::error_code not_a_path;
  const bool is_file =
      list.find('/') != std::string::npos || std::filesystem::is_regular_file(list, not_a_path);
  const std::string text = is_file ? read_text_file(list) : list;
  std::vector<std::string> hosts;
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  for (std::size_t at = text.starts_with(byte_order_mark) ? byte_order_mark.size() : 0; at < text.size();) {
    const std::size_t end =
        std::min(text.find_first_of(text[at] == '#' ? "\n" : ", \t\r\n#", at), text.size());
    if (text[at] != '#' && end > at) hosts.push_back(text.substr(at, end - at));
    at = std::max(end, at + 1);
  }
  if (hosts.empty() || hosts.size() > max_hosts) {
    throw UserError(fmt::format("--hosts has {} hosts, and must have from 1 to {}", hosts.size(), max_hosts));
  }
  std::set<std::string> seen;
  for (const std::string& host : hosts) {
    const auto allowed = [](unsigned char letter) {
      return std::isalnum(letter) != 0 || std::string_view("._-").find(letter) != std::string_view::npos;
    };
    if (!std::ranges::all_of(host, allowed)) {
      throw UserError(fmt::format("\"{}\" in --hosts is not a host name or an IPv4 address", host));
    }
    if (!seen.insert(host).second) throw UserError(fmt::format("\"{}\" is in --hosts twice", host));
  }
  return hosts;
}

}  // namespace grove::lab

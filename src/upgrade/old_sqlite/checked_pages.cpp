#include "upgrade/old_sqlite/checked_pages.h"

#include <sqlite3.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <mutex>

#include "upgrade/old_sqlite/sqlite.h"

namespace grove::old::sqlite {
namespace {

constexpr int smallest_page_bytes = 512;  // Shorter reads are of the header.
constexpr sqlite3_int64 reserved_bytes_offset = 20;
constexpr int last_version_without_mapping = 2;

// Set once, when the first database is opened.
sqlite3_vfs* plain_layer = nullptr;
const sqlite3_io_methods* plain_methods = nullptr;
sqlite3_io_methods checking_methods;

// With the page's number, so that one in the wrong place fails too.
std::uint32_t checksum_of_page(ByteView page, sqlite3_int64 offset) {
  return checksum_of(page.first(page.size() - page_checksum_bytes)) ^ (offset / page.size());
}

int read_checked(sqlite3_file* file, void* data, int size, sqlite3_int64 offset) {
  const int code = plain_methods->xRead(file, data, size, offset);
  if (code != SQLITE_OK || size < smallest_page_bytes) return code;
  const ByteView page(static_cast<const std::uint8_t*>(data), size);
  if (boost::endian::load_little_u32(page.last(page_checksum_bytes).data()) == checksum_of_page(page, offset))
    return SQLITE_OK;
  // A free page may never have been written.
  return std::ranges::count(page, 0) == size ? SQLITE_OK : SQLITE_CORRUPT;
}

int write_checked(sqlite3_file* file, const void* data, int size, sqlite3_int64 offset) {
  if (size < smallest_page_bytes) return plain_methods->xWrite(file, data, size, offset);
  const auto* first = static_cast<const std::uint8_t*>(data);
  Bytes page(first, first + size);
  boost::endian::store_little_u32(&page[size - page_checksum_bytes], checksum_of_page(page, offset));
  return plain_methods->xWrite(file, page.data(), size, offset);
}

int open_checked(sqlite3_vfs* /*layer*/, const char* name, sqlite3_file* file, int flags, int* flags_out) {
  const int opened = plain_layer->xOpen(plain_layer, name, file, flags, flags_out);
  if (opened != SQLITE_OK || (flags & SQLITE_OPEN_MAIN_DB) == 0) return opened;
  std::uint8_t reserved = 0;
  const int code = file->pMethods->xRead(file, &reserved, 1, reserved_bytes_offset);
  if (code != SQLITE_IOERR_SHORT_READ && (code != SQLITE_OK || reserved != page_checksum_bytes)) return code;
  static std::once_flag once;
  std::call_once(once, [&] {
    plain_methods = file->pMethods;
    checking_methods = *plain_methods;
    checking_methods.iVersion = last_version_without_mapping;
    checking_methods.xRead = read_checked;
    checking_methods.xWrite = write_checked;
  });
  file->pMethods = &checking_methods;
  return SQLITE_OK;
}

}  // namespace

const char* checking_layer() {
  static sqlite3_vfs layer;
  static std::once_flag once;
  std::call_once(once, [] {
    plain_layer = sqlite3_vfs_find(nullptr);
    layer = *plain_layer;
    layer.zName = "grove-checked";
    layer.xOpen = open_checked;
    sqlite3_vfs_register(&layer, /*makeDflt=*/0);
  });
  return layer.zName;
}

bool has_checked_pages(const sqlite3_file& file) { return file.pMethods == &checking_methods; }

}  // namespace grove::old::sqlite

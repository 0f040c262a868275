#include "nodes/web/embedded_files.h"

#include <map>

// The assembler copies each file into the program. files.inc has one FILE line for each.
#define FILE_OF_PAGE(symbol, url_path, content_type, source_path)                      \
  asm(".pushsection .rodata\n" #symbol "_begin: .incbin \"" source_path "\"\n" #symbol \
      "_end:\n"                                                                        \
      ".popsection");                                                                  \
  extern "C" __attribute__((visibility("hidden"))) const char symbol##_begin[], symbol##_end[];
#include "files.inc"
#undef FILE_OF_PAGE

namespace grove::web {

std::optional<EmbeddedFile> find_file(std::string_view url_path) {
  static const std::map<std::string_view, EmbeddedFile> files = {
#define FILE_OF_PAGE(symbol, url_path, content_type, source_path) \
  {url_path, {content_type, {symbol##_begin, symbol##_end}}},
#include "files.inc"
  };
  const auto found = files.find(url_path == "/" ? "/index.html" : url_path);
  if (found == files.end()) return std::nullopt;
  return found->second;
}

}  // namespace grove::web

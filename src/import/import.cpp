#include "import/import.h"

#include "import/lists.h"

namespace grove {

CampusFile import_campus(const ImportOptions& options) {
  CampusFile file;
  file.name = "campus";
  read_point_list(options, read_link_list(options, file), file);
  return file;
}

}  // namespace grove

#pragma once

#include <CLI/CLI.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <string>
#include <vector>

#include "admin/upkeep/founding.h"
#include "io/deploy/deployment.h"
#include "io/deploy/files.h"
#include "nodes/api/api_client.h"

namespace grove::cli {

// The options by which a command finds the replicas.
class ClusterOption {
 public:
  void add_to(CLI::App& command) {
    CLI::Option* dir = command.add_option("--dir", dir_, "The directory of the running cluster");
    CLI::Option* url = command.add_option("--url", urls_, "Or the address of a replica; repeat it for each");
    url->allow_extra_args(false)->excludes(dir);
    command.add_option("--token-file", token_file_, "With --url: a file that holds the token")->needs(url);
    command.add_option("--authority", authority_, "With https: the cluster's authority.pem")->needs(url);
  }

  ApiAddresses addresses() const {
    if (!dir_.empty()) return api_addresses(Deployment(dir_));
    if (urls_.empty()) throw UserError("say which cluster, with --dir or --url");
    ApiAddresses addresses{
        {}, token_file_.empty() ? "" : boost::trim_copy(read_text_file(token_file_)), authority_};
    for (const std::string& url : urls_)
      addresses.urls.push_back(boost::trim_right_copy_if(url, boost::is_any_of("/")));
    return addresses;
  }

  // Empty with --url.
  const std::string& dir() const { return dir_; }
  void note_log() const {
    if (!dir_.empty()) admin::note_log(Deployment(dir_));
  }

 private:
  std::string dir_;
  std::vector<std::string> urls_;
  std::string token_file_;
  std::string authority_;
};

}  // namespace grove::cli

#include "admin/provision/rotation.h"
#include "cli/command.h"
#include "cli/site_edits.h"

namespace grove::cli {
namespace {

struct RotateArguments {
  std::string dir;
  admin::Rotation rotation;
  std::set<std::string> tokens;
};

void run_rotate(RotateArguments arguments) {
  const Deployment deployment(arguments.dir);
  admin::Rotation& rotation = arguments.rotation;
  for (const std::string& token : arguments.tokens)
    rotation.token_files.push_back(token == "api" ? deployment.api_token_file()
                                                  : deployment.read_token_file());
  const auto bundles = edit_site(
      deployment, [&](const admin::Site& site) { return admin::rotate(deployment, site, rotation); });
  if (rotation.authority)
    fmt::print("Give every reader the new {}.\n", deployment.authority_certificate().string());
  if (rotation.authority || rotation.all_keys || !rotation.names.empty())
    fmt::print("The new keys are made. A node turns the old ones away once it has its new settings.\n");
  for (const std::filesystem::path& file : rotation.token_files)
    fmt::print("The new token is in {}. The earlier one works until `grove revoke`.\n", file.string());
  print_bundles(bundles);
}

void add_dir(CLI::App& command, std::string& dir) {
  command.add_option("--dir", dir, "The directory of `grove up` or `grove init`")->required();
}

const Command rotate_command([](CLI::App& grove) {
  const auto arguments = std::make_shared<RotateArguments>();
  CLI::App& command = *grove.add_subcommand("rotate", "Replace keys or tokens, and keep every name");
  add_dir(command, arguments->dir);
  CLI::Option_group& what = *command.add_option_group("What to replace");
  what.add_option("names", arguments->rotation.names, "The keys of these relays, replicas and segments");
  what.add_flag("--all-keys", arguments->rotation.all_keys, "The keys of them all");
  what.add_flag("--authority", arguments->rotation.authority, "The authority's key, and with it all others");
  what.add_option("--token", arguments->tokens, "That token; repeat it for both")
      ->check(CLI::IsMember({"api", "read"}))
      ->allow_extra_args(false);
  what.require_option(1, 0);
  command.add_flag("--force", arguments->rotation.is_forced,
                   "Even if a segment's former gateway may still have readings to deliver");
  command.footer("Example:\n  grove rotate f1 collector-2 --token read --dir site");
  command.callback([arguments] { run_rotate(*arguments); });
});

const Command revoke_command([](CLI::App& grove) {
  const auto dir = std::make_shared<std::string>();
  CLI::App& command = *grove.add_subcommand("revoke", "Shut out the tokens that `grove rotate` has replaced");
  add_dir(command, *dir);
  command.footer("Example:\n  grove revoke --dir site");
  command.callback([dir] {
    const Deployment deployment(*dir);
    const auto bundles = edit_site(
        deployment, [&](const admin::Site& site) { return admin::revoke_tokens(deployment, site); });
    fmt::print("A replica turns the earlier tokens away once it has its new settings.\n");
    print_bundles(bundles);
  });
});

}  // namespace
}  // namespace grove::cli

#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/cluster_option.h"
#include "cli/command.h"
#include "cli/query_option.h"
#include "io/keys/limited_token.h"
#include "nodes/api/phrases.h"
#include "nodes/api/replica_caller.h"
#include "results/row_writer.h"

namespace grove::cli {
namespace {

using nlohmann::json;

struct Options {
  ClusterOption cluster;
  std::string action;
  std::string name;
  QueryParameters tags;
  QueryParameters rounds;
};

json call(const Options& options, QueryParameters query, std::optional<std::string> body) {
  ReplicaCaller caller(options.cluster.addresses(), std::chrono::seconds(10));
  return json::parse(caller.fetch({"/v1/tokens", std::move(query), std::move(body)}));
}

json tokens_of(const Options& options) { return call(options, {}, std::nullopt).at("tokens"); }

json change(const Options& options, QueryParameters query = {}) {
  query.insert(query.end(), {{"action", options.action}, {"name", options.name}});
  return call(options, std::move(query), "");
}

// On the error stream, since programs read the list of tokens.
void tell_unknown_rounds(const json& unknown) {
  for (const json& rounds : unknown) {
    const auto edge = [&](const char* round, const char* time) {
      return fmt::format("round {} ({})", rounds.at(round).get<Round>(), rounds.at(time).get<std::string>());
    };
    const bool is_of_upgrade = rounds.at("cause") == "upgrade";
    fmt::print(stderr, "{} are refused from {} {}, since {}.\n",
               is_of_upgrade ? "Tokens with a tag outside group_by" : "All tokens", edge("from", "since"),
               rounds.at("to").is_null() ? "on" : "to before " + edge("to", "until"),
               is_of_upgrade ? "an earlier release did not record the changes of tags"
                             : "a restore may have lost a change of tags, or its date");
  }
  if (unknown.empty()) return;
  fmt::print(stderr,
             "If the tags that Grove has for those rounds are right, run `grove token vouch`. "
             "With --from and --to it covers only some.\n");
}

void add(const Options& options) {
  const std::string token = make_limited_token();
  QueryParameters query = options.tags;
  query.emplace_back("sha256", digest_of_token(token));
  const json answer = change(options, query);
  fmt::print(stderr, "This token reads the series of {}. Grove cannot show it again.\n",
             counted(answer.at("sensors"), "sensor"));
  tell_unknown_rounds(answer.at("unknown_rounds"));
  fmt::print("{}\n", token);
}

// The request may be sent twice, so it cannot tell a misspelt name.
void revoke(const Options& options) {
  const json tokens = tokens_of(options);
  if (std::ranges::none_of(tokens, [&](const json& token) { return token.at("name") == options.name; }))
    throw UserError(fmt::format("there is no token '{}'; `grove token list` shows them", options.name));
  change(options);
  fmt::print("Revoked {}.\n", options.name);
}

void list(const Options& options) {
  const json answer = call(options, {}, std::nullopt);
  for (const json& token : answer.at("tokens")) {
    std::string line = token.at("name");
    for (const auto& [tag, values] : token.at("tags").items()) {
      for (const std::string value : values) line += fmt::format("  {}={}", tag, value);
    }
    fmt::print("{}{}\n", printable(line),
               token.at("suspended") == true ? "  (suspended until `grove token resume`)" : "");
  }
  tell_unknown_rounds(answer.at("unknown_rounds"));
}

void run_token(const Options& options) {
  const bool needs_name = options.action == "add" || options.action == "revoke";
  if (needs_name == options.name.empty())
    throw UserError(
        fmt::format("`grove token {}` {} name", options.action, needs_name ? "needs a" : "takes no"));
  if (options.action != "add" && !options.tags.empty())
    throw UserError("--tag is only for `grove token add`");
  if (options.action != "vouch" && !options.rounds.empty())
    throw UserError("--from and --to are only for `grove token vouch`");
  if (options.action == "add") return add(options);
  if (options.action == "revoke") return revoke(options);
  if (options.action != "list") change(options, options.rounds);
  list(options);
}

const Command token([](CLI::App& grove) {
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      grove.add_subcommand("token", "Add or revoke a token that reads only some sensors' series");
  command
      ->add_option("ACTION", options->action,
                   "What to do. A restore suspends all tokens, and resume ends that. With vouch, tokens may "
                   "read the rounds whose owners Grove cannot tell")
      ->required()
      ->check(CLI::IsMember({"add", "revoke", "list", "resume", "vouch"}));
  command->add_option("NAME", options->name, "The token's name");
  QueryOptions(*command, options->tags)
      .add("--tag", "tag", "KEY=VALUE",
           "Its sensors have one of the values given for each key; repeat it for each")
      ->take_all();
  QueryOptions rounds(*command, options->rounds);
  rounds.add("--from", "from", "ROUND", "Vouch only for the rounds from this one on");
  rounds.add("--to", "to", "ROUND", "Vouch only for the rounds before this one");
  options->cluster.add_to(*command);
  command->footer(
      "Examples:\n  grove token add acme --tag tenant=acme --dir run\n  grove token revoke acme --dir run");
  command->callback([options] { run_token(*options); });
});

}  // namespace
}  // namespace grove::cli

#include "cli/local/cluster.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/private_path.h"

namespace poolkv::local {
namespace {

using Json = nlohmann::ordered_json;

Json describe(const std::vector<Node>& nodes) {
  Json list = Json::array();
  for (const Node& node : nodes) {
    Json json = {{"name", node.name},       {"pid", node.pid},   {"argv", node.argv},
                 {"address", node.address}, {"http", node.http}, {"log", node.log}};
    if (!node.data_dir.empty()) {
      json["data_dir"] = node.data_dir;
    }
    if (!node.socket.empty()) {
      json["socket"] = node.socket;
    }
    list.push_back(json);
  }
  return list;
}

std::vector<Node> nodes_in(const Json& list) {
  std::vector<Node> nodes;
  for (const Json& json : list) {
    nodes.push_back({json.at("name"), json.at("pid"), json.at("argv"), json.at("address"),
                     json.at("http"), json.at("log"), json.value("data_dir", ""),
                     json.value("socket", "")});
  }
  return nodes;
}

}  // namespace

std::vector<Node> Cluster::nodes() const {
  std::vector<Node> all = masters;
  all.insert(all.end(), owners.begin(), owners.end());
  return all;
}

Result<admin::Access> Cluster::access() const {
  const auto loaded =
      credentials.empty() ? net::Credentials() : net::Credentials::load(credentials);
  if (!loaded) {
    return loaded.error();
  }
  admin::Access access{.credentials = *loaded};
  for (const Node& master : masters) {
    access.masters.push_back(master.address);
  }
  return access;
}

Result<Cluster> read_cluster(const std::string& dir) {
  const std::string path = dir + "/cluster.json";
  // It names programs to run, processes to kill and folders to delete.
  Result<> trusted = check_private(dir);
  if (trusted) {
    trusted = check_private(path);
  }
  std::ifstream file;
  if (trusted) {
    file.open(path);
  }
  if (!file.is_open()) {
    Error error = trusted ? errno_error("cannot read " + path) : trusted.error();
    error.message += "; give the --dir of an earlier `poolkv up` of your own";
    return error;
  }
  try {
    const Json json = Json::parse(file);
    return Cluster{dir, json.at("credentials"), nodes_in(json.at("masters")),
                   nodes_in(json.at("owners")), nodes_in(json.value("keepers", Json::array()))};
  } catch (const Json::exception& error) {
    return Error{ErrorCode::kInvalidArgument,
                 path + " is not as `poolkv up` writes it: " + error.what()};
  }
}

Result<> write_cluster(const Cluster& cluster) {
  const Json json = {{"credentials", cluster.credentials},
                     {"masters", describe(cluster.masters)},
                     {"owners", describe(cluster.owners)},
                     {"keepers", describe(cluster.keepers)}};
  const std::string path = cluster.dir + "/cluster.json";
  const std::string draft = path + ".new";  // So that nobody ever reads half of it.
  std::remove(draft.c_str());
  std::ofstream file(draft);
  file << json.dump(2, ' ', false, Json::error_handler_t::replace) << '\n';
  file.close();
  if (!file || std::rename(draft.c_str(), path.c_str()) != 0) {
    return errno_error("cannot write " + path);
  }
  return {};
}

}  // namespace poolkv::local

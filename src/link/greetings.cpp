// The messages that open a connection, and a launcher's notices.
#include <fmt/format.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "link/messages.hpp"
#include "vehicle/packed.hpp"
#include "vehicle/vehicle_file.hpp"

namespace kestrel::link {
namespace {

using nlohmann::json;

constexpr auto kRoleNames =
    std::to_array<std::string_view>({"node", "launcher", "inject", "status", "step", "states", "ground"});

template <class Enum, std::size_t N>
Enum value_named(const json& name, const std::array<std::string_view, N>& names) {
  const auto* found = std::ranges::find(names, name.get<std::string>());
  if (found == names.end()) throw LinkError("its greeting has a name that is not known");
  return static_cast<Enum>(found - names.begin());
}

std::string dump(const json& value) { return value.dump(-1, ' ', false, json::error_handler_t::replace); }

template <class Read>
auto parse(Message message, Read read) {
  try {
    const auto* text = reinterpret_cast<const char*>(message.data());
    return read(json::parse(text, text + message.size()));
  } catch (const json::exception&) {
    throw LinkError("its greeting is malformed");
  }
}

}  // namespace

std::string encode(const Hello& hello) {
  return dump({{"kestrel", kLinkVersion},
               {"role", kRoleNames[static_cast<std::size_t>(hello.role)]},
               {"names", hello.names},
               {"text", hello.text},
               {"pid", hello.pid},
               {"wants_setup", hello.wants_setup},
               {"wants_shared_memory", hello.wants_shared_memory},
               {"lines_held", hello.lines_held},
               {"returning", hello.returning},
               {"states", hello.states},
               {"from_ns", hello.from_ns}});
}

Hello decode_hello(Message message) {
  return parse(message, [](const json& hello) {
    if (hello.at("kestrel") != kLinkVersion) {
      throw LinkError(fmt::format("it does not speak version {} of the link", kLinkVersion));
    }
    return Hello{
        .role = value_named<Role>(hello.at("role"), kRoleNames),
        .names = hello.value("names", std::vector<std::string>{}),
        .text = hello.value("text", ""),
        .pid = hello.contains("pid") && hello["pid"].is_number_integer() ? hello["pid"].get<int>() : 0,
        .wants_setup = hello.value("wants_setup", false),
        .wants_shared_memory = hello.value("wants_shared_memory", false),
        .lines_held = hello.value("lines_held", false),
        .returning = hello.value("returning", false),
        .states = hello.value("states", std::vector<LateState>{}),
        .from_ns = hello.value("from_ns", std::int64_t{-1})};
  });
}

// For a neighbour, the vehicle follows the JSON and a zero byte.
std::string encode(const Welcome& welcome) {
  json value{{"error", welcome.error},
             {"text", welcome.text},
             {"node_key", welcome.node_key},
             {"question", welcome.question}};
  if (const auto& setup = welcome.setup) {
    value["setup"] = {{"protocol", setup->protocol},
                      {"seed", setup->seed},
                      {"age_ns", setup->age.count()},
                      {"old_limit", setup->old_limit},
                      {"payload", vehicle::kPayloadNames[static_cast<std::size_t>(setup->payload)]}};
    if (welcome.for_neighbour) {
      value["setup"]["plan_choices"] = setup->plan_choices;
      return dump(value) + '\0' + vehicle::pack_vehicle(setup->vehicle);
    }
    value["setup"]["vehicle"] = vehicle::to_toml(setup->vehicle);
  }
  return dump(value);
}

Welcome decode_welcome(Message message) {
  const std::string_view whole(reinterpret_cast<const char*>(message.data()), message.size());
  const std::size_t text = std::min(whole.find('\0'), whole.size());
  return parse(message.first(text), [&](const json& value) {
    Welcome welcome{
        value.at("error"), value.at("text"), {}, value.value("node_key", ""), value.value("question", "")};
    if (!value.contains("setup")) return welcome;
    const json& setup = value["setup"];
    welcome.setup =
        node::Setup{text < whole.size() ? vehicle::unpack_vehicle(whole.substr(text + 1))
                                        : vehicle::parse_vehicle(setup.at("vehicle").get<std::string>()),
                    setup.at("protocol"), setup.at("seed"),
                    value_named<vehicle::Payload>(setup.at("payload"), vehicle::kPayloadNames)};
    welcome.setup->age = Nanos{setup.value("age_ns", std::int64_t{0})};
    welcome.setup->old_limit = setup.value("old_limit", record::Position{0});
    welcome.setup->plan_choices = setup.value("plan_choices", deploy::PlanChoices{});
    return welcome;
  });
}

Message encode(const Notice& notice) { return std::as_bytes(std::span(&notice, 1)); }

Notice decode_notice(Message message) {
  Notice notice;
  if (message.size() >= sizeof notice) std::memcpy(&notice, message.data(), sizeof notice);
  if ((message.size() != sizeof notice && notice.kind != Notice::Kind::lines) ||
      notice.kind > Notice::Kind::ended || notice.node >= kMaxNodes ||
      notice.state.activity > ProcessState::Activity::gone) {
    throw LinkError("its notice is malformed");
  }
  return notice;
}

}  // namespace kestrel::link

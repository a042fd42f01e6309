#include "socketcan/interface.hpp"

#include <net/if.h>
#include <net/if_arp.h>

#include <fmt/format.h>
#include <linux/can/netlink.h>
#include <linux/if.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>

#include "os/fd.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::socketcan {
namespace {

using vehicle::InputError;

// In Linux 6.1 these report a frame as sent once it has crossed the USB cable, and not the bus.
constexpr auto kEarlyEchoes =
    std::to_array<std::string_view>({"ems_usb", "mcba_usb", "peak_usb", "usb_8dev"});

// Linux cannot restart these, and allows them no `restart-ms` but 0. The adapter comes back by itself.
constexpr auto kRestartThemselves = std::to_array<std::string_view>({"gs_usb"});

template <class Value>
std::optional<Value> value_in(std::string_view bytes) {
  if (bytes.size() < sizeof(Value)) return std::nullopt;
  Value value;
  std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

// The contents of one of a list of netlink attributes. Empty if it is not there.
std::string_view attribute(std::string_view list, int type) {
  for (std::optional<rtattr> head; (head = value_in<rtattr>(list)) && head->rta_len >= sizeof(rtattr);) {
    if ((head->rta_type & NLA_TYPE_MASK) == type)
      return list.substr(sizeof(rtattr), head->rta_len - sizeof(rtattr));
    list.remove_prefix(std::min<std::size_t>(RTA_ALIGN(head->rta_len), list.size()));
  }
  return {};
}

std::string text_in(std::string_view attribute) {
  return std::string(attribute.substr(0, attribute.find('\0')));
}

// An ifinfomsg, and then its attributes. Empty if no link has that name, or that alternative name. It is one
// question, since the link may go at any moment.
std::string ask_kernel(const std::string& name) {
  const os::Fd route(os::checked(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), "netlink"));
  struct {
    nlmsghdr head;
    ifinfomsg link;
    rtattr name_head;
    std::array<char, ALTIFNAMSIZ> name;
  } question{};
  if (name.empty() || name.size() >= question.name.size()) return "";
  question.name_head.rta_type = name.size() < IFNAMSIZ ? IFLA_IFNAME : IFLA_ALT_IFNAME;
  question.name_head.rta_len = RTA_LENGTH(name.size() + 1);
  std::ranges::copy(name, question.name.begin());
  question.head.nlmsg_len = NLMSG_LENGTH(sizeof question.link) + RTA_ALIGN(question.name_head.rta_len);
  question.head.nlmsg_type = RTM_GETLINK;
  question.head.nlmsg_flags = NLM_F_REQUEST;
  os::checked(static_cast<int>(::send(route.get(), &question, question.head.nlmsg_len, 0)), "netlink");
  std::string answer(1U << 16, '\0');
  answer.resize(
      os::checked(static_cast<int>(::recv(route.get(), answer.data(), answer.size(), 0)), "netlink"));
  if (answer.size() < NLMSG_LENGTH(sizeof question.link) ||
      value_in<nlmsghdr>(answer)->nlmsg_type != RTM_NEWLINK)
    return "";
  return answer.substr(sizeof(nlmsghdr));
}

}  // namespace

Interface find_interface(const std::string& name) {
  const std::string answer = ask_kernel(name);
  if (answer.empty())
    throw InputError(fmt::format("there is no network interface {:?}; `ip link` lists them", name));
  const ifinfomsg link = *value_in<ifinfomsg>(answer);
  if (link.ifi_type != ARPHRD_CAN) throw InputError(fmt::format("{} is not a CAN interface", name));
  if ((link.ifi_flags & IFF_UP) == 0)
    throw InputError(fmt::format("{0} is down; use `ip link set {0} up`", name));
  Interface found{.name = name, .index = link.ifi_index};
  found.echoes = (link.ifi_flags & IFF_ECHO) != 0;
  found.is_running = (link.ifi_flags & IFF_RUNNING) != 0;

  const std::string_view attributes = std::string_view(answer).substr(sizeof link);
  const std::string_view info = attribute(attributes, IFLA_LINKINFO);
  found.kind = text_in(attribute(info, IFLA_INFO_KIND));
  const std::string first_name = text_in(attribute(attributes, IFLA_IFNAME));
  std::error_code has_no_device;
  found.driver =
      std::filesystem::read_symlink("/sys/class/net/" + first_name + "/device/driver", has_no_device)
          .filename();
  if (found.kind != "can") return found;
  const std::string_view settings = attribute(info, IFLA_INFO_DATA);
  if (const auto timing = value_in<can_bittiming>(attribute(settings, IFLA_CAN_BITTIMING)))
    found.bitrate = timing->bitrate;
  found.restart_ms = value_in<std::uint32_t>(attribute(settings, IFLA_CAN_RESTART_MS));
  found.modes = value_in<can_ctrlmode>(attribute(settings, IFLA_CAN_CTRLMODE)).value_or(can_ctrlmode{}).flags;
  return found;
}

std::optional<std::string> unfitness(const Interface& interface, int bitrate) {
  const auto mend = [&](std::string_view flaw, std::string_view setting) {
    return fmt::format("{0} {1}; use `ip link set {0} down && ip link set {0} up type can {2}`",
                       interface.name, flaw, setting);
  };
  if (interface.is_virtual()) return std::nullopt;  // there, to write a frame is to send it
  if (!interface.echoes || std::ranges::count(kEarlyEchoes, interface.driver) != 0) {
    return fmt::format(
        "the driver of {} reports a frame as sent before it has been on the bus, so a node cannot tell where "
        "its own "
        "frames fall among the others; use another adapter",
        interface.name);
  }
  if ((interface.modes & CAN_CTRLMODE_LISTENONLY) != 0) return mend("only listens", "listen-only off");
  if ((interface.modes & CAN_CTRLMODE_LOOPBACK) != 0) return mend("is looped back to itself", "loopback off");
  if ((interface.modes & CAN_CTRLMODE_ONE_SHOT) != 0)
    return mend("tries each frame only once", "one-shot off");
  if ((interface.modes & CAN_CTRLMODE_PRESUME_ACK) != 0)
    return mend("takes a frame for sent that nobody has heard", "presume-ack off");
  if (interface.bitrate && std::cmp_not_equal(*interface.bitrate, bitrate)) {
    return mend(fmt::format("runs at {} bit/s, but the vehicle at {}", *interface.bitrate, bitrate),
                fmt::format("bitrate {}", bitrate));
  }
  if (interface.restart_ms == 0U && std::ranges::count(kRestartThemselves, interface.driver) == 0)
    return mend("would never come back from bus-off", "restart-ms 10");
  return std::nullopt;
}

}  // namespace kestrel::socketcan

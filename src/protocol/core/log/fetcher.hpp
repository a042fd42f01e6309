// Reads the computers' logs, a page at a time: to fill a gap, to settle receipts, and for the application.
#pragma once

#include "protocol/core/log/delivery.hpp"
#include "protocol/core/log/survey.hpp"

namespace kestrel::protocol::core {

class Fetcher {
 public:
  Fetcher(Context& context, const Tip& tip, Transmitter& transmitter, Delivery& delivery, Receipts& receipts)
      : context_(context), tip_(tip), transmitter_(transmitter), delivery_(delivery), receipts_(receipts) {}

  void use(PageSource& own_disk) { own_disk_ = &own_disk; }
  // False if the application's last fetch is still under way.
  bool begin(Query query, Range range);
  void on_frame(const Header& header, const can::Event& event);
  void on_heard(Seat seat) { silent_ &= ~seat_bit(seat); }
  void on_timer();
  // Its questions about outcomes can no longer wait behind data.
  // These positions have just reached f+1 disks, so a search that had stuck there can go on.
  void on_safe(Range range) {
    if (covers(range, hunt_of(Job::orphans).from)) hunt_of(Job::orphans) = {};
  }
  void wind_down();
  // Call when there may be something new to ask for, or no longer.
  void review();

  [[nodiscard]] bool fetching() const { return wanted_.has_value(); }
  [[nodiscard]] bool listening() const { return asked_.has_value(); }

 private:
  // Most pressing first.
  enum class Job : std::uint8_t { gap, orphans, doubt, application };
  static constexpr std::size_t kJobs = 4;

  // The hunt for one position, among the computers in turn.
  struct Hunt {
    Position from = kEndOfLog;
    Position nearest = kEndOfLog;  // the next that any of them holds
    Nanos rests_until = kLongAgo;
    SeatSet lacking = 0;
    int laps = 0;
  };
  struct Need {
    Request request;
    SeatSet servers = 0;
  };
  struct Asked {
    Request request;
    Nanos until{};
    Job job = Job::gap;
    bool prompt = false;  // it goes ahead of slow data, and so does the answer
  };

  [[nodiscard]] std::optional<Need> need_of(Job job) const;
  [[nodiscard]] Nanos due(Job job) const;
  [[nodiscard]] Nanos patience(Job job) const;
  [[nodiscard]] Hunt& hunt_of(Job job) { return hunts_[static_cast<std::size_t>(job)]; }
  void ask(Job job, Need need);
  void read_own_disk(Job job, const Request& request);
  void drop_request();
  void on_other_request(const Request& other, BusId bus);
  bool follows(const Header& header, const can::Event& event);
  void on_page(Job job, const Request& request, const Page& page);
  void hand_over(const Page& page);
  void on_nobody_has_it(Job job);
  void move_application_to(Position position);
  void on_verdict(Survey::Verdict verdict);

  Context& context_;
  const Tip& tip_;
  Transmitter& transmitter_;
  Delivery& delivery_;
  Receipts& receipts_;
  PageSource* own_disk_ = nullptr;
  std::optional<Asked> asked_;
  std::array<Hunt, kJobs> hunts_{};
  std::array<ParcelReceiver, kBusCount> receivers_{};
  std::array<Seat, kBusCount> followed_{};  // whose parcel each receiver holds
  std::optional<Range> wanted_;             // by the application
  std::optional<Survey> survey_;            // of its replay, until that has turned out provisional
  bool surveying_ = false;                  // at a hole or at the end, so the replay waits
  bool winding_down_ = false;
  Query wanted_query_ = Query::entries;
  Seat server_ = kNoSeat;  // the last to answer, or the next to try
  SeatSet silent_ = 0;     // they have not answered, nor been heard since
};

}  // namespace kestrel::protocol::core

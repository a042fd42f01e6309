#include "pool/connection.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <map>
#include <random>
#include <utility>

#include "pool/nats_library.hpp"
#include "vehicle/input_error.hpp"

namespace kestrel::pool {
namespace {

constexpr std::int64_t kAnswerMs = kLongestAnswer.count();
// As long as a server allows for a handshake, since one that is only busy must not be called absent.
constexpr std::int64_t kGreetingMs = 5000;
// With two pings unanswered, a client tries another server.
constexpr std::int64_t kPingMs = 1000;
constexpr std::int64_t kReconnectMs = 200;

template <class Object>
using Owned = std::unique_ptr<Object, void (*)(Object*)>;

std::string last_error() {
  const char* text = NATS(nats_GetLastError)(nullptr);
  const std::string_view whole = text == nullptr ? "" : text;
  const std::size_t place = whole.find("): ");  // in the client's source
  return std::string(place == std::string::npos ? whole : whole.substr(place + 3));
}

void check_nats(natsStatus status) {
  if (status == NATS_OK) return;
  const std::string cause = last_error();
  if (status == NATS_TIMEOUT || status == NATS_NO_RESPONDERS || cause == "Timeout" ||
      cause.find("unavailable") != std::string::npos)
    throw Unavailable("the pool's servers have no quorum");
  if (status == NATS_NOT_FOUND)
    throw Unavailable("the pool has no quorum yet: when it is new, all its servers must run at once");
  throw Unavailable("the pool's servers failed: " + cause);
}

Owned<natsOptions> options_for(std::span<const ServerAddress> servers, const Credentials& credentials) {
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes to sockets that may have been reset
  natsOptions* made = nullptr;
  check_nats(NATS(natsOptions_Create)(&made));
  Owned<natsOptions> options(made, NATS(natsOptions_Destroy));
  std::vector<std::string> urls;
  std::vector<const char*> pointers;
  urls.reserve(servers.size());
  for (const ServerAddress& server : servers)
    pointers.push_back(urls.emplace_back("tls://" + server.name()).c_str());
  check_nats(NATS(natsOptions_SetServers)(made, pointers.data(), static_cast<int>(pointers.size())));
  check_nats(NATS(natsOptions_SetIgnoreDiscoveredServers)(made, true));
  check_nats(NATS(natsOptions_SetSecure)(made, true));
  check_nats(NATS(natsOptions_SetCATrustedCertificates)(made, credentials.authority.c_str()));
  check_nats(
      NATS(natsOptions_SetCertificatesChain)(made, credentials.certificate.c_str(), credentials.key.c_str()));
  check_nats(NATS(natsOptions_SetExpectedHostname)(made, kCertifiedName));
  check_nats(NATS(natsOptions_SetTimeout)(made, kAnswerMs));
  check_nats(NATS(natsOptions_SetWriteDeadline)(made, kAnswerMs));
  check_nats(NATS(natsOptions_SetPingInterval)(made, kPingMs));
  check_nats(NATS(natsOptions_SetMaxReconnect)(made, -1));
  check_nats(NATS(natsOptions_SetReconnectWait)(made, kReconnectMs));
  check_nats(NATS(natsOptions_SetReconnectJitter)(made, kReconnectMs, kReconnectMs));
  check_nats(NATS(natsOptions_SetFailRequestsOnDisconnect)(made, true));
  check_nats(NATS(natsOptions_SetSendAsap)(made, true));
  // Otherwise it prints them. Each also fails some call, or only loses what is asked for again.
  check_nats(NATS(natsOptions_SetErrorHandler)(
      made, [](natsConnection*, natsSubscription*, natsStatus, void*) {}, nullptr));
  return options;
}

Answer greet(const ServerAddress& server, const Credentials& credentials) {
  natsConnection* connection = nullptr;
  const Owned<natsOptions> options = options_for({&server, 1}, credentials);
  check_nats(NATS(natsOptions_SetTimeout)(options.get(), kGreetingMs));
  const natsStatus status = NATS(natsConnection_Connect)(&connection, options.get());
  const Owned<natsConnection> closed(connection, NATS(natsConnection_Destroy));
  if (status == NATS_OK) return Answer::accepts;
  // A handshake also fails if the server dies in it.
  const bool turned_down = status == NATS_SSL_ERROR && last_error().find("certificate") != std::string::npos;
  return turned_down ? Answer::wrong_token : Answer::none;
}

std::string padding_subject(const StreamShape& stream) { return fmt::format("padding.{}", stream.name); }

natsMsg* as_message(const std::shared_ptr<void>& held) { return static_cast<natsMsg*>(held.get()); }

}  // namespace

Message::Message(void* message) : message_(static_cast<natsMsg*>(message), NATS(natsMsg_Destroy)) {}

std::string_view Message::subject() const { return NATS(natsMsg_GetSubject)(as_message(message_)); }

std::string_view Message::text() const {
  return {NATS(natsMsg_GetData)(as_message(message_)),
          static_cast<std::size_t>(NATS(natsMsg_GetDataLength)(as_message(message_)))};
}

std::string Message::reply_to() const {
  const char* subject = NATS(natsMsg_GetReply)(as_message(message_));
  return subject == nullptr ? "" : subject;
}

bool Message::redelivered() const {
  jsMsgMetaData* data = nullptr;
  check_nats(NATS(natsMsg_GetMetaData)(&data, as_message(message_)));
  return Owned<jsMsgMetaData>(data, NATS(jsMsgMetaData_Destroy))->NumDelivered > 1;
}

Subscription::Subscription(void* subscription)
    : subscription_(static_cast<natsSubscription*>(subscription), NATS(natsSubscription_Destroy)) {}

std::optional<Message> Subscription::next(std::chrono::milliseconds patience) {
  natsMsg* message = nullptr;
  auto* subscription = static_cast<natsSubscription*>(subscription_.get());
  if (NATS(natsSubscription_NextMsg)(&message, subscription, patience.count()) != NATS_OK)
    return std::nullopt;
  return Message(message);
}

struct Connection::Handles {
  Owned<natsConnection> connection;
  Owned<jsCtx> streams{nullptr, NATS(jsCtx_Destroy)};
};

Answers greet_servers(const Settings& settings, const Credentials& credentials) {
  std::map<std::string, std::future<Answer>> greetings;
  for (const ServerAddress& server : settings.servers)
    greetings[server.name()] = std::async(greet, server, credentials);
  Answers answers;
  std::map<Answer, std::vector<std::string>> names;
  for (auto& [name, greeting] : greetings) names[answers[name] = greeting.get()].push_back(name);
  if (names[Answer::wrong_token].size() > names[Answer::accepts].size()) {
    throw vehicle::InputError(fmt::format("the token is wrong: KESTREL_TOKEN is not that of {}",
                                          fmt::join(names[Answer::wrong_token], ", ")));
  }
  if (names[Answer::accepts].empty())
    throw Unavailable(
        fmt::format("no server of the pool answers ({})", fmt::join(names[Answer::none], ", ")));
  return answers;
}

void require_quorum(const Answers& answers) {
  if (2 * std::ranges::count(answers, Answer::accepts, &Answers::value_type::second) <= std::ssize(answers))
    throw Unavailable("the servers that answer are no quorum");
}

Connection::Connection(const Settings& settings, const Credentials& credentials, Clock::duration patience,
                       const char* user) {
  natsConnection* connection = nullptr;
  const Owned<natsOptions> wanted = options_for(settings.servers, credentials);
  if (user != nullptr) check_nats(NATS(natsOptions_SetUserInfo)(wanted.get(), user, user));
  insist(patience, [&] {
    if (NATS(natsConnection_Connect)(&connection, wanted.get()) == NATS_OK) return;
    greet_servers(settings, credentials);
    throw Unavailable("no server of the pool answers");
  });
  handles_ = std::make_unique<Handles>(Handles{{connection, NATS(natsConnection_Destroy)}});
  jsOptions options{};
  options.Wait = kAnswerMs;
  jsCtx* streams = nullptr;
  check_nats(NATS(natsConnection_JetStream)(&streams, connection, &options));
  handles_->streams.reset(streams);
}

Connection::~Connection() = default;

bool Connection::connected() const {
  return NATS(natsConnection_Status)(handles_->connection.get()) == NATS_CONN_STATUS_CONNECTED;
}

// The client would otherwise keep the request, and send it long after its caller had given up.
const Connection::Handles& Connection::live() const {
  if (!connected()) throw Unavailable("no server of the pool answers");
  return *handles_;
}

void Connection::announce(const std::string& subject, std::string_view text) {
  check_nats(NATS(natsConnection_Publish)(live().connection.get(), subject.c_str(), text.data(),
                                          static_cast<int>(text.size())));
}

void Connection::ask(const std::string& subject, std::string_view text, const std::string& reply_to) {
  check_nats(NATS(natsConnection_PublishRequest)(live().connection.get(), subject.c_str(), reply_to.c_str(),
                                                 text.data(), static_cast<int>(text.size())));
}

std::string Connection::request(const std::string& subject, std::string_view text) {
  natsMsg* reply = nullptr;
  check_nats(NATS(natsConnection_Request)(&reply, live().connection.get(), subject.c_str(), text.data(),
                                          static_cast<int>(text.size()), kAnswerMs));
  return std::string(Message(reply).text());
}

Subscription Connection::listen(const std::string& subjects) {
  natsSubscription* made = nullptr;
  check_nats(NATS(natsConnection_SubscribeSync)(&made, handles_->connection.get(), subjects.c_str()));
  return Subscription(made);
}

void Connection::provide_stream(const StreamShape& stream, int replicas) {
  jsStreamInfo* info = nullptr;
  if (const natsStatus status =
          NATS(js_GetStreamInfo)(&info, live().streams.get(), stream.name, nullptr, nullptr);
      status != NATS_NOT_FOUND) {
    check_nats(status);
    const Owned<jsStreamInfo> freed(info, NATS(jsStreamInfo_Destroy));
    if (std::exchange(info->Config->MaxAge, 0) != 0)
      check_nats(NATS(js_UpdateStream)(nullptr, live().streams.get(), info->Config, nullptr, nullptr));
    return;
  }
  const std::string padding = padding_subject(stream);
  std::array subjects{stream.subjects, padding.c_str()};
  jsStreamConfig config;
  NATS(jsStreamConfig_Init)(&config);
  config.Name = stream.name;
  config.Subjects = subjects.data();
  config.SubjectsLen = subjects.size();
  config.MaxMsgsPerSubject = 1;
  config.Replicas = replicas;
  config.AllowDirect = true;
  check_nats(NATS(js_AddStream)(nullptr, live().streams.get(), &config, nullptr, nullptr));
}

std::uint64_t Connection::mark(const StreamShape& stream) {
  put(padding_subject(stream), "mark");
  return get(stream, padding_subject(stream)).sequence;
}

void Connection::force_snapshot(const StreamShape& stream) {
  std::string noise(256 << 10, '\0');  // which the servers cannot compress
  std::ranges::generate(noise, std::minstd_rand(std::random_device()()));
  for (std::size_t sent = 0; sent < 9 << 20; sent += noise.size()) put(padding_subject(stream), noise);
  mark(stream);
}

void Connection::put(const std::string& subject, std::string_view text) {
  check_nats(NATS(js_Publish)(nullptr, live().streams.get(), subject.c_str(), text.data(),
                              static_cast<int>(text.size()), nullptr, nullptr));
}

std::optional<std::uint64_t> Connection::replace(const std::string& subject, const Stored& stored) {
  jsPubOptions options{};
  options.ExpectLastSubjectSeq = stored.sequence;
  options.ExpectNoMessage = stored.sequence == 0;
  jsPubAck* receipt = nullptr;
  jsErrCode code{};
  const natsStatus status =
      NATS(js_Publish)(&receipt, live().streams.get(), subject.c_str(), stored.text.data(),
                       static_cast<int>(stored.text.size()), &options, &code);
  if (code == JSStreamWrongLastSequenceErr) return std::nullopt;
  check_nats(status);
  return Owned<jsPubAck>(receipt, NATS(jsPubAck_Destroy))->Sequence;
}

Stored Connection::get(const StreamShape& stream, const std::string& subject) {
  natsMsg* message = nullptr;
  jsErrCode code{};
  const natsStatus status =
      NATS(js_GetLastMsg)(&message, live().streams.get(), stream.name, subject.c_str(), nullptr, &code);
  if (status == NATS_NOT_FOUND && code != JSStreamNotFoundErr) return {};
  check_nats(code == JSStreamNotFoundErr ? NATS_NOT_FOUND : status);
  const Message owner(message);
  return {std::string(owner.text()), NATS(natsMsg_GetSequence)(message)};
}

std::vector<std::string> Connection::get_some(const StreamShape& stream,
                                              std::span<const std::string> subjects) {
  const std::string inbox = "_INBOX." + unique_name();
  Subscription replies = listen(inbox);
  for (const std::string& subject : subjects)
    ask(fmt::format("$JS.API.DIRECT.GET.{}.{}", stream.name, subject), "", inbox);
  std::vector<std::string> texts;
  for (std::size_t count = 0; count < subjects.size(); ++count) {
    const std::optional<Message> reply = replies.next(std::chrono::milliseconds(kAnswerMs));
    if (!reply) break;
    if (!reply->text().empty()) texts.emplace_back(reply->text());
  }
  return texts;
}

std::vector<std::string> Connection::list(const StreamShape& stream, const std::string& subjects) {
  jsOptions options{};
  options.Stream.Info.SubjectsFilter = subjects.c_str();
  jsStreamInfo* info = nullptr;
  check_nats(NATS(js_GetStreamInfo)(&info, live().streams.get(), stream.name, &options, nullptr));
  const Owned<jsStreamInfo> freed(info, NATS(jsStreamInfo_Destroy));
  std::vector<std::string> found;
  if (const jsStreamStateSubjects* held = info->State.Subjects) {
    for (const jsStreamStateSubject& one : std::span(held->List, held->Count))
      found.emplace_back(one.Subject);
  }
  return found;
}

void Connection::purge(const StreamShape& stream, const std::string& subjects) {
  jsOptions options{};
  options.Stream.Purge.Subject = subjects.c_str();
  check_nats(NATS(js_PurgeStream)(live().streams.get(), stream.name, &options, nullptr));
}

void Connection::add_consumer(const StreamShape& stream, const std::string& name, const std::string& subjects,
                              std::chrono::seconds lease, std::chrono::seconds longest_unused) {
  jsConsumerConfig config;
  NATS(jsConsumerConfig_Init)(&config);
  config.Durable = name.c_str();
  config.FilterSubject = subjects.c_str();
  config.AckPolicy = js_AckExplicit;
  config.AckWait = std::chrono::nanoseconds(lease).count();
  config.InactiveThreshold = std::chrono::nanoseconds(longest_unused).count();
  config.MaxAckPending = config.MaxWaiting = 1'000'000;  // the defaults would limit the pool's cores
  check_nats(NATS(js_AddConsumer)(nullptr, live().streams.get(), stream.name, &config, nullptr, nullptr));
}

void Connection::delete_consumer(const StreamShape& stream, const std::string& name) {
  const natsStatus status =
      NATS(js_DeleteConsumer)(live().streams.get(), stream.name, name.c_str(), nullptr, nullptr);
  if (status != NATS_NOT_FOUND) check_nats(status);
}

std::optional<Backlog> Connection::backlog(const StreamShape& stream, const std::string& consumer) {
  jsConsumerInfo* info = nullptr;
  const natsStatus status =
      NATS(js_GetConsumerInfo)(&info, live().streams.get(), stream.name, consumer.c_str(), nullptr, nullptr);
  if (status == NATS_NOT_FOUND) return std::nullopt;
  check_nats(status);
  const Owned<jsConsumerInfo> freed(info, NATS(jsConsumerInfo_Destroy));
  return Backlog{info->NumPending, static_cast<std::uint64_t>(info->NumAckPending)};
}

void Connection::answer(const Message& message, std::string_view word) {
  attempt([&] { announce(message.reply_to(), word); });
}

Puller::Puller(Connection& connection, const StreamShape& stream, const std::string& consumer)
    : connection_(connection),
      subject_(fmt::format("$JS.API.CONSUMER.MSG.NEXT.{}.{}", stream.name, consumer)),
      inbox_("_INBOX." + unique_name()),
      replies_(connection.listen(inbox_)) {}

// A reply with no text says that there is nothing, or nobody to answer.
std::optional<Message> Puller::fetch() {
  while (std::optional<Message> late = replies_.next({})) {
    if (!late->text().empty()) return late;
  }
  connection_.ask(subject_, R"({"batch": 1, "no_wait": true})", inbox_);
  std::optional<Message> reply = replies_.next(kLongestAnswer);
  return reply && !reply->text().empty() ? reply : std::nullopt;
}

std::string unique_name() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

}  // namespace kestrel::pool

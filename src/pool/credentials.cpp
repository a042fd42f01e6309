#include "pool/credentials.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <gnutls/crypto.h>
#include <gnutls/x509.h>

#include <array>
#include <memory>

namespace kestrel::pool {
namespace {

using PrivateKey = std::unique_ptr<gnutls_x509_privkey_int, decltype(&gnutls_x509_privkey_deinit)>;
using Certificate = std::unique_ptr<gnutls_x509_crt_int, decltype(&gnutls_x509_crt_deinit)>;

void check_tls(int result) {
  if (result < 0)
    throw std::runtime_error(fmt::format("making a certificate: {}", ::gnutls_strerror(result)));
}

// GnuTLS only reads it.
gnutls_datum_t datum_of(std::string_view bytes) {
  return {reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data())),
          static_cast<unsigned>(bytes.size())};
}

PrivateKey empty_key() {
  gnutls_x509_privkey_t key = nullptr;
  check_tls(::gnutls_x509_privkey_init(&key));
  return {key, ::gnutls_x509_privkey_deinit};
}

PrivateKey key_from(const std::string& token) {
  // Anybody who connects sees a signature, against which they can try tokens. This makes each try slow.
  constexpr unsigned kRounds = 200'000;
  constexpr std::size_t kSeedBytes = 32;
  // How an Ed25519 key begins in PKCS #8 (RFC 8410).
  constexpr std::string_view kHeader("\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20", 16);
  std::string bytes = std::string(kHeader) + std::string(kSeedBytes, '\0');
  const gnutls_datum_t secret = datum_of(token);
  const gnutls_datum_t salt = datum_of(kCertifiedName);
  check_tls(::gnutls_pbkdf2(GNUTLS_MAC_SHA256, &secret, &salt, kRounds, &bytes[kHeader.size()], kSeedBytes));
  PrivateKey key = empty_key();
  const gnutls_datum_t encoded = datum_of(bytes);
  check_tls(::gnutls_x509_privkey_import_pkcs8(key.get(), &encoded, GNUTLS_X509_FMT_DER, nullptr,
                                               GNUTLS_PKCS_PLAIN));
  return key;
}

Certificate unsigned_certificate(const PrivateKey& key, bool is_authority) {
  gnutls_x509_crt_t made = nullptr;
  check_tls(::gnutls_x509_crt_init(&made));
  Certificate certificate(made, ::gnutls_x509_crt_deinit);
  const std::uint8_t serial = is_authority ? 1 : 2;
  check_tls(::gnutls_x509_crt_set_version(made, 3));
  check_tls(::gnutls_x509_crt_set_serial(made, &serial, 1));
  check_tls(
      ::gnutls_x509_crt_set_dn(made, is_authority ? "CN=Kestrel pool" : "CN=Kestrel pool member", nullptr));
  // It never expires, so that a rig with a wrong clock can join.
  check_tls(::gnutls_x509_crt_set_activation_time(made, 0));
  check_tls(::gnutls_x509_crt_set_expiration_time(made, -1));
  check_tls(::gnutls_x509_crt_set_key(made, key.get()));
  check_tls(::gnutls_x509_crt_set_basic_constraints(made, is_authority ? 1 : 0, -1));
  check_tls(::gnutls_x509_crt_set_key_usage(
      made, is_authority ? GNUTLS_KEY_KEY_CERT_SIGN : GNUTLS_KEY_DIGITAL_SIGNATURE));
  return certificate;
}

void add_host(const Certificate& certificate, const std::string& host) {
  const auto add = [&](gnutls_x509_subject_alt_name_t type, const void* bytes, std::size_t count) {
    check_tls(
        ::gnutls_x509_crt_set_subject_alt_name(certificate.get(), type, bytes, count, GNUTLS_FSAN_APPEND));
  };
  in6_addr address{};
  if (::inet_pton(AF_INET, host.c_str(), &address) == 1)
    return add(GNUTLS_SAN_IPADDRESS, &address, sizeof(in_addr));
  if (::inet_pton(AF_INET6, host.c_str(), &address) == 1)
    return add(GNUTLS_SAN_IPADDRESS, &address, sizeof address);
  add(GNUTLS_SAN_DNSNAME, host.data(), host.size());
}

template <class Owner, class Export>
std::string pem_of(const Owner& owner, Export write) {
  gnutls_datum_t text{};
  check_tls(write(owner.get(), GNUTLS_X509_FMT_PEM, &text));
  const std::unique_ptr<unsigned char, gnutls_free_function> freed(text.data, ::gnutls_free);
  return {reinterpret_cast<const char*>(text.data), text.size};
}

}  // namespace

Credentials make_credentials(const Settings& settings) {
  const PrivateKey authority_key = key_from(settings.token);
  const Certificate authority = unsigned_certificate(authority_key, true);
  const PrivateKey key = empty_key();
  check_tls(::gnutls_x509_privkey_generate(key.get(), GNUTLS_PK_EDDSA_ED25519, 256, 0));
  const Certificate certificate = unsigned_certificate(key, false);
  add_host(certificate, kCertifiedName);
  for (const ServerAddress& server : settings.servers) add_host(certificate, server.host);
  for (gnutls_x509_crt_t one : {authority.get(), certificate.get()})
    check_tls(::gnutls_x509_crt_sign2(one, authority.get(), authority_key.get(), GNUTLS_DIG_SHA512, 0));
  const auto as_pkcs8 = [](gnutls_x509_privkey_t one, gnutls_x509_crt_fmt_t format, gnutls_datum_t* text) {
    return ::gnutls_x509_privkey_export2_pkcs8(one, format, nullptr, GNUTLS_PKCS_PLAIN, text);
  };
  return {pem_of(authority, ::gnutls_x509_crt_export2), pem_of(certificate, ::gnutls_x509_crt_export2),
          pem_of(key, as_pkcs8)};
}

}  // namespace kestrel::pool

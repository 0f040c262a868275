#pragma once

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/x509.h>

#include <memory>
#include <string>

namespace grove {

template <auto free>
struct CallsToFree {
  template <class Object>
  void operator()(Object* object) const {
    free(object);
  }
};

template <class Object, auto free>
using OpensslHandle = std::unique_ptr<Object, CallsToFree<free>>;

using CertificateHandle = OpensslHandle<X509, X509_free>;
using KeyHandle = OpensslHandle<EVP_PKEY, EVP_PKEY_free>;
using BioHandle = OpensslHandle<BIO, BIO_free>;

// The first of this thread's OpenSSL errors, which are then forgotten.
inline std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason == nullptr ? "no reason given" : reason;
}

}  // namespace grove

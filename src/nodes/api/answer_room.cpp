#include "nodes/api/answer_room.h"

#include "io/http/http_message.h"

namespace grove {

std::shared_ptr<const std::string> UnsentAnswers::keep(std::string text,
                                                       const std::optional<std::string>& limited_token) {
  struct Counted {
    explicit Counted(Quota& quota) : share(quota) {}

    Quota::Share share;
    std::string text;
  };
  const auto counted = std::make_shared<Counted>(bytes_);
  if (text.size() > max_uncounted_bytes &&
      !counted->share.try_take_for(limited_token, std::min(text.size(), max_bytes)))
    throw HttpError(503, "too many large answers wait for their readers; try again");
  if (text.capacity() / 2 > text.size()) text.shrink_to_fit();
  counted->text = std::move(text);
  return {counted, &counted->text};
}

CommonAnswer::Text CommonAnswer::get(const std::function<Text()>& make) {
  const std::uint64_t ticket = asked_++;
  const std::lock_guard lock(mutex_);
  ++served_;
  if (ticket >= serves_below_ || !text_) {
    const std::uint64_t waiting_below = asked_;
    text_.reset();
    text_ = make();
    serves_below_ = waiting_below;
  }
  return served_ == asked_ ? std::move(text_) : text_;
}

}  // namespace grove

#include "manifest/quorum.h"

namespace waybill {

bool HasWriteQuorum(size_t holder_count) { return holder_count >= 2; }

}  // namespace waybill

// Strings whose size a client chooses. The allocator keeps freed pages resident, and buffers of
// varying sizes rarely fit each other's gaps, so these trim the heap after a large one.
#pragma once

#include <cstddef>
#include <string>

namespace waybill {

// Returns excess free memory to the kernel. An executable with its own allocator defines it.
void TrimHeap();

// Leaves buffer empty, without capacity.
void FreeBuffer(std::string& buffer);

// Raises the capacity to exactly capacity, where std::string::reserve would at least double it.
void ReserveBuffer(std::string& buffer, size_t capacity);

}  // namespace waybill

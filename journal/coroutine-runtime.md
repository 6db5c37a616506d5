# The coroutine runtime

Protocol code has to run unchanged on real sockets and in a single-threaded simulator that crashes a
process at any suspension point. Nothing in this entry was measured unless it gives a figure.
The event loop has since moved from Asio to epoll; see [transport](transport.md).

## An own `Task` instead of `asio::awaitable`

| | `asio::awaitable` | own `Task`, about 150 lines |
|---|---|---|
| dependency | Every protocol header includes Asio, and the simulator needs an executor. | None. Only `src/runtime` includes Asio. |
| cancellation | A signal that each operation has to honour; the coroutine resumes to unwind. | Destruction of the frames. |
| simulated crash | Code keeps running after the crash. | Destroy the process's objects. |

We chose the own type, without building the other. Its price is a rule: each awaiter unregisters in
its destructor, and a worker job owns its data because it outlives a cancelled task.

A notification only moves its waiters to a ready list, which runs after the current event. So no
component is re-entered, and all bytes that one event produces for a connection leave in one `send`.

## Timers

Nearly all timers are timeouts that get cancelled. They are kept in an ordered map over one Asio
timer, which is re-armed only to make it earlier. A cancellation therefore needs no system call, but
may leave one needless wake-up. Re-arming on cancellation would suit rare, short timers better; it
was not tried.

A timer started with a past deadline is ordered behind those already due. Without that, a loop that
sleeps until a past time stays first in the map and starves every other timer.

## Workers

Each lane starts its threads on demand, so a process pays only for the concurrency that it uses.

Completions wake the loop through an eventfd. `asio::post` needs fewer system calls, but Boost 1.81
makes the waking call while it holds the scheduler's mutex. A niced merge thread that is preempted
there would block the event loop. This comes from reading Asio's source, not from an observed stall.

An empty job's round trip took 8.0, 8.4 and 9.8 us (`rpc_benchmark`, 32 vCPUs, load average 50 to
100). The machine was saturated, so the figures are noisy and include no wake-up of an idle core.

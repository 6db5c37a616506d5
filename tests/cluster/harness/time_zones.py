"""Posts local times, and retries the errors that do not concern tzdata."""

from harness.events import make_event
from harness.waiting import wait_until

ZONE = "Europe/Berlin"
WINTER_TIME = "2026-01-15T00:30:00"
SUMMER_TIME = "2026-07-15T00:30:00"


def retry_other_errors(send_request):
    def send_attempt():
        response = send_request()
        return (response.status_code not in (429, 503) or b"tzdata" in response.body) and response

    return wait_until(send_attempt, "an answer, or the refusal of a zone's rules")


def post_local_time(api, time, zone=ZONE):
    event = make_event("a") | {"event_time": time}
    return retry_other_errors(lambda: api.post_events([event], timezone=zone, on_invalid="report"))

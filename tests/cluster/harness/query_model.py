"""Random events and queries, and SQLite with Python functions as the reference for results."""

import collections
import datetime
import fractions
import json
import math
import re
import sqlite3
import zoneinfo

# Europe/Berlin repeats an hour on the first day, and Australia/Lord_Howe is 11 hours ahead of UTC.
START_TIME = datetime.datetime(2025, 10, 25, 20, tzinfo=datetime.UTC)
SPAN_MINUTES = 36 * 60
END_TIME = START_TIME + datetime.timedelta(minutes=SPAN_MINUTES)
TIME_ZONES = ["Europe/Berlin", "Asia/Kathmandu", "America/St_Johns", "Australia/Lord_Howe"]
BUCKET_UNITS = ["minute", "hour", "day", "week", "month", "year"]
STRING_VALUES = {
    "status": ["picked_up", "in_transit", "delivered", "lost", ""],
    "carrier": ["Northline", "Air Parcel", 'A "quoted" name', "A\\B", "A\nB"],
    "customer_id": [f"C{number}" for number in range(40)],
    "city": ["Köln", "Kobe", "東京", "Zürich", "😀"],
}
NUMBER_VALUES = {
    "weight_kg": [number / 100 for number in range(0, 5000, 7)],
    "latitude": [-90, -33.8688, -1e-9, 0, 1e-9, 51.5072, 90],
}
EXTRA_VALUES = {
    "dock": list(range(12)),
    "mixed": [-2.5, 0, 7, 2**53 + 1, "7", "a", "a\tb", "a b", True, False, [1, "x"], {"k": None}],
    "price": [19.99, "4.99", "4.990", -0.1, "1e2", 100, "n/a", str(2**53 + 1), 2**53, ["4.99", 3]],
    "code": ["007", "7", 7, "A7", "-09", 8],
    "eta": [
        "2027-01-10T01:00:00+08:00",
        "2027-01-09T17:00:00Z",
        "2027-01-09 18:00:00.5+01:00",
        "2027-01-09T15:00:00-08:00",
        ["2027-01-09T22:45:00+05:45", "2027-01-08T23:00:00-01:00"],
        "n/a",
        7,
    ],
    "box": [{"size": 1}, {"Size": "2"}, {"size": None}, [{"size": 2}, {"size": 3.5}, {}], [], "x"],
}
FIELD_VALUES = STRING_VALUES | NUMBER_VALUES | EXTRA_VALUES
# Names that no event has as a key, and the values of their conditions.
INDIRECT_VALUES = {
    "box.size": [1, 2, "2", 3.5, "x"],
    "BOX.Size": [1, 2, "2", 3.5, "x"],
    "Price": EXTRA_VALUES["price"],
    "Status": STRING_VALUES["status"],
    "Latitude": NUMBER_VALUES["latitude"],
}
CONDITION_VALUES = FIELD_VALUES | INDIRECT_VALUES
EXTRA_NAMES = [*EXTRA_VALUES, *INDIRECT_VALUES]
# A sum refuses text with a digit, unless it is a JSON number.
SUMMED_NAMES = [*NUMBER_VALUES, *(name for name in EXTRA_NAMES if name not in ("code", "eta"))]
SHIPMENT_IDS = [f"query-{number}" for number in range(3000)]
COLUMNS = ["shipment_id", "event_time", "event_id", "batch", *CONDITION_VALUES]
OPERATORS = {"gte": ">=", "gt": ">", "lt": "<", "lte": "<="}
JSON_NUMBER = re.compile(r"-?(0|[1-9]\d*)(\.\d+)?([eE][-+]?\d+)?")
PADDED_NUMBER = re.compile(r"-?0\d+")
INSTANT = re.compile(r"\d{4}-\d\d-\d\d[T ].*(Z|[-+]\d\d:\d\d)")
NUMBER_TYPES = "('integer', 'real')"


def format_zoned_time(time):
    return time.isoformat(timespec="microseconds").replace("+00:00", "Z")


def draw_time(rng):
    """Half of the times are whole hours, so that many events tie."""
    offset = datetime.timedelta(minutes=rng.uniform(0, SPAN_MINUTES - 1))
    if rng.random() < 0.5:
        offset -= offset % datetime.timedelta(hours=1)
    return format_zoned_time(START_TIME + offset)


def draw_events(rng, batch_number, event_count):
    return [
        {
            "shipment_id": rng.choice(SHIPMENT_IDS[: rng.choice([5, len(SHIPMENT_IDS)])]),
            "event_time": draw_time(rng),
            "event_id": f"{batch_number}-{index}",
            "batch": batch_number,
            **{
                name: rng.choice(values)
                for name, values in FIELD_VALUES.items()
                if rng.random() < 0.8
            },
        }
        for index in range(event_count)
    ]


def draw_condition(rng, field):
    values = CONDITION_VALUES.get(field, SHIPMENT_IDS[:20])
    if field == "event_time":
        values = [draw_time(rng) for _ in range(8)]
    kind = rng.choice(["value", "list", "range"])
    if kind == "list":
        return rng.sample([*values, None], rng.randint(0, 5))
    if kind == "value":
        return rng.choice([value for value in [*values, None] if not isinstance(value, dict)])
    first_bound = rng.choice([value for value in values if type(value) in (str, int, float)])
    types = (str,) if isinstance(first_bound, str) else (int, float)
    bounds = sorted(rng.choices([value for value in values if type(value) in types], k=2))
    operators = [rng.choice(["gte", "gt"]), rng.choice(["lt", "lte"])]
    return dict(rng.sample(list(zip(operators, bounds, strict=True)), rng.randint(1, 2)))


def draw_filter(rng):
    """Return the members that select events. "to" always excludes those of a background load."""
    fields = rng.sample(
        ["shipment_id", "event_time", *CONDITION_VALUES], rng.choice([0, 1, 1, 2, 3])
    )
    query = {"where": {field: draw_condition(rng, field) for field in fields}}
    query["to"] = format_zoned_time(END_TIME)
    if rng.random() < 0.5:
        query["from"], query["to"] = sorted([draw_time(rng), draw_time(rng)])
    return query


def draw_aggregate_query(rng):
    aggregates = [
        *(f"{name}:{field}" for name in ("sum", "avg") for field in SUMMED_NAMES),
        *(f"{name}:{field}" for name in ("min", "max", "count") for field in COLUMNS),
    ]
    query = draw_filter(rng) | {
        "group_by": rng.sample([*BUCKET_UNITS, *COLUMNS], rng.choice([0, 1, 1, 2, 3])),
        "aggregates": ["count", *rng.sample(aggregates, rng.choice([0, 1, 4]))],
    }
    if rng.random() < 0.5:
        query["timezone"] = rng.choice(TIME_ZONES)
    return query


def convert_to_sql(value):
    """SQLite has no booleans or containers, so they become blobs, which equal nothing else."""
    return json.dumps(value).encode() if isinstance(value, bool | list | dict) else value


def resolve_path(value, keys, normalize_key):
    """Return the values at a path, and whether it passes through an array."""
    if not keys:
        return ([] if value is None else [value]), False
    if isinstance(value, list):
        return [
            found for item in value for found in resolve_path(item, keys, normalize_key)[0]
        ], True
    members = value if isinstance(value, dict) else {}
    members = {normalize_key(key): member for key, member in members.items()}
    return resolve_path(members.get(normalize_key(keys[0])), keys[1:], normalize_key)


def resolve_name(event, name):
    exact_result = resolve_path(event, name.split("."), str)
    return exact_result if exact_result[0] else resolve_path(event, name.split("."), str.lower)


def get_field_value(event, name):
    if name not in INDIRECT_VALUES:
        return event.get(name)
    values, is_list = resolve_name(event, name)
    return (values if is_list else values[0]) if values else None


def convert_numeric_string(value):
    return json.loads(value) if isinstance(value, str) and JSON_NUMBER.fullmatch(value) else value


def convert_padded_number(value):
    return int(value) if isinstance(value, str) and PADDED_NUMBER.fullmatch(value) else value


def convert_to_utc(value):
    """Return None unless value is a time with an offset."""
    if not (isinstance(value, str) and INSTANT.fullmatch(value)):
        return None
    return format_zoned_time(datetime.datetime.fromisoformat(value).astimezone(datetime.UTC))


def get_extreme_key(value):
    ordered_value = convert_to_utc(value) or convert_padded_number(value)
    return isinstance(ordered_value, str), ordered_value, isinstance(value, str), value


def list_matching_values(value):
    """Return every value with which a condition on an extra field is compared."""
    if isinstance(value, list):
        return [value, *(match for item in value for match in list_matching_values(item))]
    return [value, convert_numeric_string(value)]


def compute_extra_aggregate(function, concatenated_lists):
    value_lists = json.loads(f"[{concatenated_lists or ''}]")
    counts = collections.Counter(
        convert_numeric_string(value)
        for values in value_lists
        for value in values
        if type(value) in (str, int, float)
    )
    if function in ("min", "max"):
        select = min if function == "min" else max
        return select(counts, key=get_extreme_key, default=None)
    numbers = {value: count for value, count in counts.items() if not isinstance(value, str)}
    if not numbers:
        return None
    total = sum(fractions.Fraction(str(value)) * count for value, count in numbers.items())
    return float(total if function == "sum" else total / sum(numbers.values()))


def find_bucket_start(time_text, unit, zone_name):
    time = datetime.datetime.fromisoformat(time_text).astimezone(zoneinfo.ZoneInfo(zone_name))
    minute = time.replace(second=0, microsecond=0)
    day = minute.replace(hour=0, minute=0, fold=0)
    starts = {
        "minute": minute,
        "hour": minute.replace(minute=0),
        "day": day,
        "week": day - datetime.timedelta(days=day.weekday()),
        "month": day.replace(day=1),
        "year": day.replace(month=1, day=1),
    }
    return format_zoned_time(starts[unit])


def build_condition(field, condition, parameters):
    if isinstance(condition, dict):
        parameters += condition.values()
        is_text = isinstance(next(iter(condition.values())), str)
        terms = [f"typeof({field}) IN " + ("('text')" if is_text else NUMBER_TYPES)]
        return " AND ".join(terms + [f"{field} {OPERATORS[name]} ?" for name in condition])
    values = condition if isinstance(condition, list) else [condition]
    parameters += map(convert_to_sql, values)
    return f"({' OR '.join(['FALSE'] + [f'{field} IS ?'] * len(values))})"


def build_extra_condition(condition, parameters):
    if not isinstance(condition, dict):
        return build_condition("value", condition, parameters)
    terms = []
    for operator, bound in condition.items():
        if instant := convert_to_utc(bound):
            terms.append(build_condition("instant", {operator: instant}, parameters))
        else:
            column = "value" if isinstance(bound, str) else "unpadded_value"
            terms.append(build_condition(column, {operator: bound}, parameters))
    return " AND ".join(terms)


def get_column(name):
    """SQLite's own names ignore letter case."""
    return f"extra_{EXTRA_NAMES.index(name)}" if name in EXTRA_NAMES else name


def build_field_condition(name, condition, parameters):
    if isinstance(condition, dict) and "ne" in condition:
        return f"({build_field_condition(name, condition['ne'], parameters)}) IS NOT TRUE"
    if name not in EXTRA_NAMES:
        return build_condition(name, condition, parameters)
    return (
        f"event_id IN (SELECT event_id FROM {get_column(name)}_matches "
        f"WHERE {build_extra_condition(condition, parameters)})"
    )


def build_where_clause(query, parameters):
    time_range = {"gte": query.get("from", ""), "lt": query["to"]}
    conditions = [("event_time", time_range), *query.get("where", {}).items()]
    terms = [build_field_condition(*condition, parameters) for condition in conditions]
    if query.get("source") != "latest":
        return " AND ".join(terms)
    # The rowid is the commit order.
    latest_term = (
        "rowid IN (SELECT first_value(rowid) OVER (PARTITION BY shipment_id "
        f"ORDER BY event_time DESC, rowid DESC) FROM events WHERE {' AND '.join(terms)})"
    )
    conditions = query.get("latest_where", {}).items()
    terms = [build_field_condition(*condition, parameters) for condition in conditions]
    return " AND ".join([latest_term, *terms])


def build_aggregate(name):
    function, _, field = name.partition(":")
    if function == "count":
        return f"count({get_column(field) or '*'})"
    if field in EXTRA_NAMES:
        return f"extra_aggregate('{function}', group_concat({get_column(field)}_values))"
    if function in ("min", "max"):
        return f"{function}({field}) FILTER (WHERE typeof({field}) != 'blob')"
    return f"{function}(CAST({field} AS REAL)) FILTER (WHERE typeof({field}) IN {NUMBER_TYPES})"


def is_equal_result(name, actual, expected):
    if name.startswith(("sum:", "avg:")) and None not in (actual, expected):
        if name.partition(":")[2] in EXTRA_NAMES:
            return float(actual) == expected
        # SQLite rounds each addition.
        return math.isclose(actual, expected, rel_tol=1e-9, abs_tol=1e-7)
    return convert_to_sql(actual) == expected


class QueryModel:
    def __init__(self):
        self.database = sqlite3.connect(":memory:")
        self.database.create_function("bucket", 3, find_bucket_start, deterministic=True)
        self.database.create_function("extra_aggregate", 2, compute_extra_aggregate)
        extra_columns = list(map(get_column, EXTRA_NAMES))
        columns = [*map(get_column, COLUMNS), *(f"{column}_values" for column in extra_columns)]
        self.database.execute(f"CREATE TABLE events ({', '.join(columns)})")
        for column in extra_columns:
            self.database.execute(
                f"CREATE TABLE {column}_matches (event_id, value, unpadded_value, instant)"
            )
        self.events_by_id = {}

    def add_events(self, events):
        self.events_by_id |= {event["event_id"]: event for event in events}
        self.database.executemany(
            f"INSERT INTO events VALUES ({', '.join('?' * len(COLUMNS + EXTRA_NAMES))})",
            [
                [convert_to_sql(get_field_value(event, name)) for name in COLUMNS]
                + [json.dumps(resolve_name(event, name)[0]) for name in EXTRA_NAMES]
                for event in events
            ],
        )
        for name in EXTRA_NAMES:
            self.database.executemany(
                f"INSERT INTO {get_column(name)}_matches VALUES (?, ?, ?, ?)",
                [
                    (
                        event["event_id"],
                        convert_to_sql(value),
                        convert_to_sql(convert_padded_number(value)),
                        convert_to_utc(value),
                    )
                    for event in events
                    for value in list_matching_values(get_field_value(event, name))
                ],
            )

    def check_rows(self, query, rows):
        """Check the response to an aggregate query."""
        zone_name = query.get("timezone", "UTC")
        keys = [
            f"bucket(event_time, '{key}', '{zone_name}')"
            if key in BUCKET_UNITS
            else get_column(key)
            for key in query["group_by"]
        ]
        parameters = []
        statement = (
            f"SELECT {', '.join(keys + list(map(build_aggregate, query['aggregates'])))} "
            f"FROM events WHERE {build_where_clause(query, parameters)}"
            + (f" GROUP BY {', '.join(keys)}" if keys else "")
        )
        expected_groups = {
            row[: len(keys)]: row[len(keys) :]
            for row in self.database.execute(statement, parameters)
        }
        assert len(rows) == len(expected_groups), query
        for row in rows:
            assert list(row) == query["group_by"] + query["aggregates"], query
            group = tuple(convert_to_sql(row[key]) for key in query["group_by"])
            assert group in expected_groups, (query, row)
            for name, expected in zip(query["aggregates"], expected_groups.pop(group), strict=True):
                assert is_equal_result(name, row[name], expected), (query, row, name, expected)

    def check_events(self, query, events):
        """Check the concatenated pages of a scan."""
        parameters = []
        expected_rows = self.database.execute(
            f"SELECT event_time, event_id FROM events WHERE {build_where_clause(query, parameters)}"
            f" ORDER BY event_time {query.get('order', 'asc')}",
            parameters,
        ).fetchall()
        rows = [(event["event_time"], event["event_id"]) for event in events]
        if query.get("source") != "latest":
            assert [row[0] for row in rows] == [row[0] for row in expected_rows], query
        assert sorted(rows) == sorted(expected_rows), query
        assert events == [self.events_by_id[event_id] for _, event_id in rows], query

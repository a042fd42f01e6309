"""`kestrel watch` in the background."""

import json
import re
import urllib.error
import urllib.parse
import urllib.request

from running import Running, eventually

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch(url, **request):
    """The status and the text."""
    try:
        with DIRECT.open(urllib.request.Request(url, **request), timeout=120) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()


class Watch(Running):
    def __init__(self, binary, folder, log, env=None):
        super().__init__(binary, ["watch", folder], folder, log, env)
        eventually(lambda: self.output().endswith("\n"), "an address", 120)
        self.url = self.output().strip()
        assert re.fullmatch(r"http://127\.0\.0\.1:\d+/", self.url)

    def await_roll(self, condition):
        def roll():
            vehicles = json.loads(fetch(self.url + "roll")[1])["vehicles"]
            return condition(vehicles) and vehicles

        return eventually(roll, "the vehicles are as wanted", 120)

    def metrics(self):
        """A stalled machine makes the roll too old to be served, for a moment."""
        return eventually(lambda: (got := fetch(self.url + "metrics"))[0] == 200 and got[1], "metrics", 120)

    def ask(self, item, ask, **more):
        query = urllib.parse.urlencode({"item": item, "question": json.dumps({"ask": ask, **more})})
        return json.loads(fetch(f"{self.url}vehicle?{query}")[1])

    def stretch(self, item, start, end, step, *plot):
        return self.ask(item, "stretch", **{"from": start}, to=end, step=step, plot=plot)

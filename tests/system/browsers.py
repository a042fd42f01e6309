"""Headless Chromium, for the tests of the pages."""

import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

MARKUP = "</script><img src=x onerror=document.body.remove()><!--"


def chromium():
    options = webdriver.ChromeOptions()
    for flag in ["--headless", "--disable-dev-shm-usage", "--disable-background-networking"]:
        options.add_argument(flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")  # Chromium will not start as root with its sandbox
    options.add_argument("--window-size=1280,1800")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    driver = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
    driver.set_script_timeout(300)
    return driver

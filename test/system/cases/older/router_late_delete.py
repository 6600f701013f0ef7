#!/usr/bin/env python3
"""A router calls a renewal a conflict, confirms a deletion at once, and carries it out 1.3 s later. The peer loses its port. CONTROL=1: at once. 7 minutes."""
import json, os, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time, urllib.error, urllib.request

TW, CONTROL, T0, kids = os.path.abspath(os.environ["TRACEWELL"]), os.environ.get("CONTROL") == "1", time.time(), []
if os.environ.get("OWN_NS") != "1":  # needs root; no packet leaves these namespaces
    env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
    os.execvpe("unshare", ["unshare", "-nm", sys.executable, os.path.abspath(sys.argv[0])], dict(env, OWN_NS="1", TRACEWELL=TW))


def say(*words):
    print("%6.1f" % (time.time() - T0), *words, flush=True)


def sh(line, on=()):
    return subprocess.run([*on, "sh", "-ec", line], check=True, stdout=subprocess.PIPE, text=True).stdout


def start(name, *args, on=()):
    log = open(name + ".log", "a")
    kids.append(subprocess.Popen([*on, TW, *map(str, args)], stdin=subprocess.DEVNULL, stdout=log, stderr=log))
    return kids[-1]


def get(url, body=None):
    try:
        with urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": "application/json"}), timeout=30) as r:
            return r.status, r.read().decode()
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode()
    except OSError as e:
        return 0, str(e)


def wait(test, seconds):
    end = time.time() + seconds
    while not test():
        if time.time() > end:
            return False
        time.sleep(0.5)
    return True


def main(body):
    folder = tempfile.mkdtemp()
    os.chdir(folder)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    code, line = 2, "SET-UP FAILED"
    try:
        sh("ip link set lo up")
        fault, line = body()
        code, line = int(fault), ("FAULT: " if fault else "OK: ") + line
    except BaseException:
        sys.excepthook(*sys.exc_info())
    for p in kids:
        p.kill()
        p.wait()
    os.chdir("/")
    if os.path.ismount(folder + "/disk"):
        subprocess.run(["umount", "-l", folder + "/disk"])
    shutil.rmtree(folder, ignore_errors=True)
    print(line, flush=True)
    os._exit(code)


def node(ips, blocks, *more):
    start("node", "larchain", "node", "--blocks", blocks, "--block-interval", 0, "--root-out", "root.json",
          "--hosts", "address", "--bootstrap", ",".join(ip + ":7847" for ip in ips), *more)
    assert wait(lambda: os.path.exists("root.json") and get("http://127.0.0.1:8546/health")[0] == 200, 180)


def peer(data, listen, web, *more, on=()):
    return start(os.path.basename(data), "peer", "--root", "root.json", "--data", data, "--listen", listen, "--http", web, "--no-mirrors", *more, on=on)


def publish(blocks):
    assert start("bridge", "bridge", "--root", "root.json", "--data", "bridge", "--source", "127.0.0.1:8546", "--to", blocks).wait(400) == 0


def status(web):
    code, text = get("http://%s/status" % web)
    return json.loads(text) if code == 200 else {}


def machine():
    kids.append(subprocess.Popen(["unshare", "-n", "sleep", "1800"]))
    pid = kids[-1].pid
    wait(lambda: os.readlink("/proc/%d/ns/net" % pid) != os.readlink("/proc/self/ns/net"), 5)
    return ["nsenter", "-t", str(pid), "-n"]


def inside(on, make):
    """Calls make in a machine's namespace, where its sockets then stay."""
    import ctypes
    from concurrent.futures import ThreadPoolExecutor

    def enter():
        with open("/proc/%s/ns/net" % on[2]) as ns:
            assert ctypes.CDLL(None).setns(ns.fileno(), 0) == 0
        return make()
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(enter).result()


def udp(ip, port):
    s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    s.bind((ip, port))
    return s


WEB = "192.168.9.2:7848"


def home_network():
    """Ten peers, and a home behind a router with real NAT. The addresses look public, but exist only in these namespaces."""
    ips = ["11.0.%d.1" % i for i in range(1, 11)]
    sh(";".join("ip addr add %s dev lo" % ip for ip in ips))
    node(ips, 5, "--shard-bits", 4)
    for i, ip in enumerate(ips):
        peer("peer%d" % i, ip + ":7847", "127.0.0.1:%d" % (9000 + i), "--no-port-mapping")
    publish(5)
    router, home = machine(), machine()
    sh("ip link add line type veth peer name wan netns %s; ip link add admin type veth peer name admin netns %s" % (router[2], home[2]))
    sh("ip addr add 11.0.99.1/24 dev line; ip addr add 192.168.9.1/24 dev admin; ip link set line up; ip link set admin up")
    sh("""ip link add lan type veth peer name eth0 netns %s; ip link set lo up; ip link set wan up; ip link set lan up
          ip addr add 11.0.99.2/24 dev wan; ip addr add 192.168.1.1/24 dev lan; ip route add default via 11.0.99.1
          echo 1 >/proc/sys/net/ipv4/ip_forward; nft add table ip r
          nft add chain ip r maps '{ type nat hook prerouting priority -100; }'
          nft add chain ip r out '{ type nat hook postrouting priority 100; }'; nft add rule ip r out oifname wan masquerade
          nft add chain ip r in '{ type filter hook input priority 0; }'; nft add rule ip r in iifname wan drop""" % home[2], router)
    sh("""ip link set lo up; ip link set eth0 up; ip link set admin up; ip addr add 192.168.9.2/24 dev admin
          ip addr add 192.168.1.5/24 dev eth0; ip route add default via 192.168.1.1""", home)
    return router, home


def forward(router, table):
    """Makes the router's rules those of a table from outside port to inside address."""
    sh("nft flush chain ip r maps" + "".join("; nft add rule ip r maps iifname wan udp dport %d dnat to %s" % e for e in table.items()), router)


def upnp(router, add, delete=lambda port: 0, owner=None):
    """Runs a UPnP router. add(outside, inside, lease) and delete(outside) return an error code, or 0."""
    from http.server import BaseHTTPRequestHandler, HTTPServer
    kind = "urn:schemas-upnp-org:service:WANIPConnection:1"

    class Handler(BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def send(self, code, text):
            self.send_response(code)
            self.send_header("Content-Type", "text/xml")
            self.end_headers()
            self.wfile.write(text.encode())

        def do_GET(self):
            self.send(200, '<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList><service><serviceType>%s</serviceType>'
                      "<controlURL>/c</controlURL></service></serviceList></device></root>" % kind)

        def do_POST(self):
            f = dict(re.findall(r"<New(\w+)>([^<]*)<", self.rfile.read(int(self.headers["Content-Length"])).decode()))
            action, error = self.headers["SOAPACTION"].strip('"').split("#")[1], 0
            if action == "AddPortMapping":
                error = add(int(f["ExternalPort"]), f["InternalClient"] + ":" + f["InternalPort"], int(f["LeaseDuration"]))
                say("router: add port", f["ExternalPort"], "for", f["LeaseDuration"], "s:", error or "done")
            elif action == "DeletePortMapping":
                error = delete(int(f["ExternalPort"]))
                say("router: delete port", f["ExternalPort"])
            more = ""
            if action == "GetSpecificPortMappingEntry" and owner:
                who = owner(int(f["ExternalPort"]))
                error, more = (0, "<NewInternalPort>%s</NewInternalPort><NewInternalClient>%s</NewInternalClient>" % tuple(who.split(":")[::-1])) if who else (714, "")
            body = ('<u:%sResponse xmlns:u="%s"><NewConnectionStatus>Connected</NewConnectionStatus>%s</u:%sResponse>' % (action, kind, more, action) if not error else
                    '<s:Fault><faultcode>s:Client</faultcode><faultstring>UPnPError</faultstring><detail><UPnPError xmlns="urn:schemas-upnp-org:control-1-0">'
                    "<errorCode>%d</errorCode></UPnPError></detail></s:Fault>" % error)
            self.send(500 if error else 200, '<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>' % body)

    HTTPServer.server_bind = lambda self: self.socket.bind(self.server_address)  # without a look-up of its name
    server, s = inside(router, lambda: (HTTPServer(("192.168.1.1", 5000), Handler), udp("0.0.0.0", 1900)))
    s.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.255.255.250") + socket.inet_aton("192.168.1.1"))

    def search():
        while True:
            s.sendto(b"HTTP/1.1 200 OK\r\nST: urn:schemas-upnp-org:device:InternetGatewayDevice:1\r\nUSN: uuid:1\r\n"
                     b"LOCATION: http://192.168.1.1:5000/d.xml\r\n\r\n", s.recvfrom(2000)[1])
    for work in server.serve_forever, search:
        threading.Thread(target=work, daemon=True).start()



def body():
    router, home = home_network()
    table, asks = {}, []

    def add(outside, inside, lease):
        if outside in table:
            return 718
        table[outside] = inside
        forward(router, table)
        asks.append(outside)
        return 0

    def delete(port):
        done = lambda: (table.pop(port, 0), forward(router, table))
        done() if CONTROL else threading.Timer(1.3, done).start()
        return 0
    from socketserver import BaseServer
    BaseServer.handle_error = lambda *_: None  # the peer has hung up
    upnp(router, add, delete, table.get)
    peer("home", ":7847", WEB, on=home)
    assert wait(lambda: asks and status(WEB).get("state") == "serving", 200)
    assert wait(lambda: len(asks) > 1, 330)
    out = 0
    for _ in range(120):
        s = status(WEB)
        out += s["state"] != "serving" or int(s["addr"].split(":")[1]) not in table
        time.sleep(1)
    return len(set(asks)) > 1 or out > 5, "ports taken: %s; out of reach for %d s" % (asks, out)


main(body)

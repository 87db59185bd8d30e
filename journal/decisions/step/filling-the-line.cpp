// The event model of the-order-of-tasks.cpp, with each host's budget of memory. Its settings are environment variables.
// SUMS and SAMPLE are the seconds that fresh sums and a first sample cost, and W is the window. The last END microbatches
// may borrow up to OLD chunks' memory while FK GB stay free, and BW weighs that in a bid. What ships is
// END=1024 FK=1.16 BW=1 W=294, and the entry's first table has ALONE=.2. VERB=1 draws each host's load.
#include <bits/stdc++.h>
using namespace std;
double P(const char* n, double d) {
    auto s = getenv(n);
    return s ? atof(s) : d;
}
int L = P("L", 27), H = P("H", 128), M = P("M", 1024), W = P("W", 384), POL = P("POL", 4), CAP = P("CAP", 1),
    PRE = P("PRE", 0), POST = P("POST", 3), BID = P("BID", 0);
double K = P("K", .6), HELD = P("HELD", .3), SLOW = P("SLOW", 0), LINK = P("LINK", .16), DEV = P("DEV", .1),
       KNOWN = P("KNOWN", 1), TWO = P("TWO", 1), LIM = P("LIM", 1.28), UNP = P("UNP", .15), ROOM = P("ROOM", .35),
       LEAN = P("LEAN", 0), HM = P("HM", 1.5), TILT = P("TILT", 0);
double SUMS = P("SUMS", 0), SAMPLE = P("SAMPLE", 0), ALONE = P("ALONE", 1), END = P("END", 0), MEM = P("MEM", 25.5), PB = P("PB", 1.16), AWARE = P("AWARE", 0),
       OPEN = P("OPEN", 2), BW = P("BW", 0), FLAT = P("FLAT", 1), STEAL = P("STEAL", 0), ENDH = P("ENDH", 1), OLD = P("OLD", 12), FK = P("FK", 0), LOADF = P("LOADF", 1), DRAIN = P("DRAIN", 0);
int VERB = P("VERB", 0);
enum { DF, EF, EB, DB, WG };
struct Task {
    int m, l, k;
    double at;
};
struct Host {
    double v, busy = 0, rows = 0, slow_until = 0, pace = 1, done = 0;
    map<int, double> share;
    map<int, int> room, held, taken;
    vector<Task> q;
    bool on = 0;
    double post = 0, post_max = 0, free_gb = 0, storable = 0, bins[99] = {};
    int unloaded = -1, lent = 0;
    set<int> summed;
    map<int, int> first;
    set<pair<int, int>> stored, kept;
    double ready = 0, all = 0;
};
double least(int l) { return l == L ? .043 : l ? .06 : .103; }
double store(int l) { return l == L ? 0 : l ? .078 : .129; }
double firsts[3];
double run(int seed, double& util) {
    mt19937 g(seed);
    normal_distribution<> N;
    uniform_real_distribution<> U;
    vector<Host> h(H);
    for (auto& x : h) x.v = exp(DEV * N(g));
    bool big = L > 10;
    vector<array<double, 5>> c(L + 1, {.24, .26, .2, .28, .34});
    if (big) c[0] = {.72, .26, .2, .85, .63};
    c[L] = {big ? 1.5 : .36, 0, 0, 0, 0};
    auto cost = [&](int l) { return accumulate(c[l].begin(), c[l].end(), 0.); };
    vector<vector<int>> rep(L + 1);
    vector<double> est(H), len(L + 1);
    for (int i = 0; i < H; i++) est[i] = KNOWN ? h[i].v * exp(.04 * N(g)) : 1;
    for (int l = 0; l <= L; l++) len[l] = (l == L ? 286 * HM : l ? 362 : 724) / 362. * (1 + TILT * (.5 - 1. * l / L));
    for (int round = 0; round < (KNOWN || AWARE ? 3 : 1); round++) {
        vector<double> e = est;
        for (int i = 0; i < H; i++) {
            if (h[i].share.size() > 1) e[i] /= 1 + (KNOWN ? .25 : AWARE);
            h[i].share.clear();
        }
        double tot = accumulate(len.begin(), len.end(), 0.), sv = accumulate(e.begin(), e.end(), 0.), left = 1;
        int l = 0;
        for (auto& r : rep) r.clear();
        for (int i = 0; i < H; i++) {
            double w = e[i] / sv * tot, w0 = w;
            while (w > 1e-9 && l <= L) {
                double p = min(left, w / len[l]);
                if (p * len[l] > .04 * w0 || h[i].share.empty() && p == w / len[l]) {
                    h[i].share[l] = p;
                    rep[l].push_back(i);
                }
                w -= p * len[l];
                left -= p;
                if (left < 1e-9) l++, left = 1;
            }
        }
    }
    for (auto& x : h) {
        double s = 0;
        for (auto [l, p] : x.share) s += p;
        double left = MEM - 5.97, scratch = 0, each = 0, most = 0, usual = 0;
        int main = 0;
        for (auto [l, p] : x.share) {
            left -= (l == L ? 4.18 : l ? 5.27 : 7.97) + (ceil(W * p) + 1) * least(l);
            scratch = max(scratch, l == L ? 2.07 : l ? .93 : 1.73), each += least(l);
            if (p > most) most = p, main = l;
            usual += W * p * (1 - .8 * l / L) * store(l);
        }
        left = max(0., left - scratch);
        x.unloaded = 0;
        if (main < L && left > 1.95 && LOADF) left -= 1.95; else if (main < L) x.unloaded = 1 << main;
        int extra = min(min(ROOM, 1.6 / rep[main].size()) * W * s, left / each);
        for (auto [l, p] : x.share) x.room[l] = ceil(W * p) + 1 + extra, x.free_gb += x.room[l] * least(l);
        left -= extra * each;
        left -= x.post_max = min(left, PB);
        for (auto [l, p] : x.share)
            if (l != main && l < L) {
                if (left > 1.95 + usual) left -= 1.95; else x.unloaded |= 1 << l;
            }
        x.free_gb += x.storable = left;
    }
    vector<vector<double>> link(H, vector<double>(H));
    for (auto& r : link)
        for (auto& x : r) x = LINK * exp(.55 * N(g));
    vector<vector<double>> lfree(H, vector<double>(H));
    vector<vector<int>> at(M, vector<int>(L + 1));
    vector<vector<char>> dense(M, vector<char>(L + 1)), routed = dense;
    vector<int> counted(L + 1);
    int parts = M / 8;
    double now = 0;
    multimap<double, function<void()>> ev;
    function<void(int)> kick;
    auto push = [&](int m, int l, int k) {
        int i = at[m][l];
        h[i].q.push_back({m, l, k, now});
        kick(i);
    };
    auto dur = [&](Host& x, int m, int l, int k) {
        double t = c[l][k];
        if (x.unloaded >> l & 1) t += TWO * (k == EF ? .08 : k == EB ? .16 : 0);
        if (k == DB && !x.stored.count({m, l})) t += .7 * c[l][DF];
        if (k == EB && !x.kept.count({m, l})) t += .12;
        if (k == EF && x.free_gb > .08) x.free_gb -= .08, x.kept.insert({m, l});
        if (SAMPLE && x.first[l] == m && (k == DF || k == DB)) t += SAMPLE;
        return t;
    };
    auto fwd = [&](int l) { return c[l][DF] + c[l][EF]; };
    auto deal = [&](int m, int l, int from) {
        tuple<int, double, double> best{9, 0, 0};
        int b = -1;
        for (int i : rep[l]) {
            auto& x = h[i];
            double lim = LIM * M * L / H * (UNP + (1 - UNP) * (m + 1.) / M),
                   q = (BW * x.lent * .34 + x.ready + HELD * x.all + fwd(l) + HELD * cost(l)) * x.pace;
            if (BID == 1) {
                double due = 0, had = 0;
                for (auto [k, p] : x.share) had += x.taken[k] * cost(k);
                q += LEAN * had * x.pace * (1);
            }
            if (BID == 2) q += LEAN * (x.taken[l] - x.share[l] * m) * cost(l);
            if (from >= 0 && from != i) q += 2 * link[from][i] + max(0., lfree[from][i] - now);
            tuple<int, double, double> r{x.held[l] >= x.room[l] || x.lent && x.free_gb + .08 * x.kept.size() < least(l), l < L ? max(0., x.rows + 1 - lim) : 0, q};
            if (r < best) best = r, b = i;
        }
        auto& x = h[b];
        x.held[l]++;
        x.first.insert({l, m});
        x.free_gb -= least(l);
        if (x.storable > store(l)) x.storable -= store(l), x.free_gb -= store(l), x.stored.insert({m, l});
        while (x.free_gb < 0 && x.kept.size()) x.kept.erase(--x.kept.end()), x.free_gb += .08;
        x.taken[l]++;
        x.rows += l < L;
        x.ready += fwd(l);
        x.all += cost(l);
        at[m][l] = b;
    };
    auto send = [&](int a, int b, function<void()> f) {
        double t = a == b ? now : (lfree[a][b] = max(now, lfree[a][b]) + link[a][b]);
        ev.insert({t, f});
    };
    auto route = [&](int l) {
        for (bool go = 1; go;) {
            go = 0;
            while (counted[l] < M && routed[counted[l]][l]) counted[l]++;
            int ahead = CAP ? max(1., (1.25 * M - counted[l]) * 6 / 64) : M;
            for (int m = counted[l]; m < min({M, counted[l] + ahead, counted[l] + 2 * W}); m++)
                if (dense[m][l] && !routed[m][l] && (m < parts || routed[m - parts][l])) {
                    routed[m][l] = 1;
                    go = 1;
                    deal(m, l + 1, at[m][l]);
                    push(m, l, EF);
                }
        }
    };
    int next = 0, opening = OPEN * rep[0].size();
    auto begin = [&](int m) {
        deal(m, 0, -1);
        push(m, 0, DF);
    };
    auto down = [&](int m, int l) {
        auto& x = h[at[m][l]];
        x.held[l]--;
        x.free_gb += least(l) + .08 * x.kept.erase({m, l});
        if (x.stored.erase({m, l})) x.storable += store(l), x.free_gb += store(l);
        if (!l && !m) firsts[0] += now;
        if (l == L && !m) firsts[1] += now;
        if (l == L && m == M - 1) firsts[2] += now;
        x.all -= cost(l);
        if (!l) {
            if (m + W < M) begin(m + W);
            return;
        }
        send(at[m][l], at[m][l - 1], [&, m, l] {
            h[at[m][l - 1]].ready += cost(l - 1) - fwd(l - 1);
            push(m, l - 1, EB);
        });
    };
    kick = [&](int i) {
        auto& x = h[i];
        if (x.on || x.q.empty()) return;
        auto key = [&](Task& t) {
            bool f = t.k <= EF && t.l < L;
            double o = t.m;
            if (POL == 1) o = f ? t.m - K : t.m;
            if (POL == 2) o = t.at - (f ? K : 0);
            if (POL == 3) o = f ? t.m - 1e6 : t.m + K * t.l;
            if (POL == 4) o = f ? t.m - K * W * (1 - FLAT * t.l / L) : t.m;
            return make_tuple(t.k == WG ? 2 : PRE && (t.k == EF || t.k == EB) ? 0 : 1, o, -t.l);
        };
        auto it = min_element(x.q.begin(), x.q.end(), [&](auto& a, auto& b) { return key(a) < key(b); });
        Task t = *it;
        x.q.erase(it);
        double w = dur(x, t.m, t.l, t.k);
        bool post = t.k == EB && (x.post - x.lent + 1) * .386 < x.post_max + .01;
        if (t.k == EB && !post && t.m >= M - END && (!DRAIN || counted[t.l] >= M) && x.lent < OLD && x.free_gb + STEAL * .08 * x.kept.size() > .386 + FK) {
            post = 1, x.lent++, x.free_gb -= .386;
            while (x.free_gb < 0 && x.kept.size()) x.kept.erase(--x.kept.end()), x.free_gb += .08;
        }
        if (SUMS && (t.k == WG || t.k == EB && !post || t.l == L) && x.summed.insert(t.l).second) w += SUMS * (t.k == WG ? 4 : 1);
        if (x.q.empty()) w += (ALONE - 0) * c[t.l][t.k] * (t.k == DB ? .6 : t.k == DF ? .2 : t.k == WG ? 0 : .15);
        if (t.k == EB) {
            if (post)
                x.post++;
            else
                w += c[t.l][WG];
        }
        if (t.k == WG) w /= 4;
        if (now > x.slow_until + 1 && U(g) < SLOW * w / 60) x.slow_until = now + 60;
        double d = w / x.v * (now < x.slow_until ? 2.2 : 1) * exp(.08 * N(g));
        x.on = 1;
        x.busy += d;
        x.bins[min(98, int(now / 10))] += d;
        x.pace += (d / max(1e-9, w) * (x.share.size() > 1 ? 1.25 : 1) - x.pace) * min(1., w / 8);
        ev.insert({now + d, [&, i, t, post] {
                       auto& x = h[i];
                       auto [m, l, k, _] = t;
                       if (k == DF && l == L) {
                           x.ready -= fwd(l);
                           down(m, l);
                       } else if (k == DF) {
                           dense[m][l] = 1;
                           route(l);
                       } else if (k == EF) {
                           x.ready -= fwd(l);
                           send(i, at[m][l + 1], [&, m, l] { push(m, l + 1, DF); });
                           if (!l && m + opening < W) begin(m + opening);
                       } else if (k == EB) {
                           push(m, l, DB);
                           if (post)
                               for (int j = 0; j < 4; j++) x.q.push_back({m, l, WG, now});
                       } else if (k == DB) {
                           x.ready -= cost(l) - fwd(l);
                           down(m, l);
                       } else if (fmod(++x.done, 4) == 0)
                       {
                           x.post--;
                           if (x.lent) x.lent--, x.free_gb += .386;
                       }
                       x.on = 0;
                       kick(i);
                   }});
    };
    for (int m = 0; m < opening; m++) begin(m);
    while (!ev.empty()) {
        auto e = ev.extract(ev.begin());
        now = e.key();
        e.mapped()();
    }
    util = 0;
    if (VERB && !seed)
        for (auto& x : h) {
            for (int b = 0; b <= now / 10; b++) putchar(" .23456789#"[min(10, int(x.bins[b] + .5))]);
            printf(" %.0f v%.2f", x.busy, x.v);
            for (auto [l, p] : x.share) printf(" %d:%.0f/%d r%d", l, p * M, x.taken[l], x.room[l]);
            printf(" u%d p%.1f s%.1f\n", __builtin_popcount(x.unloaded), x.post_max, x.storable);
        }
    for (auto& x : h) util += x.busy / H;
    return now;
}
int main() {
    int n = P("N", 4);
    double t = 0, b = 0, u;
    for (int s = 0; s < n; s++) t += run(s, u) / n, b += u / n;
    printf("%.0f/%.0f head %.0f back %.0f last %.0f\n", t, b, firsts[1] / n, firsts[0] / n, firsts[2] / n);
}

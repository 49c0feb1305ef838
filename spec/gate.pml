/*
 * A shard's Raft group behind the restart gate, as replication's Gate and Census run it, with one copy being replaced.
 *
 * A copy may restart with any prefix of its log and any earlier term, which covers an empty and an old disk. One disk
 * is bad at a time, and counts as bad until its copy reaches its floor. A request and its reply are one move, but a
 * leader and a candidate remember replies that their authors have since forgotten. A leader may count a majority
 * without its own disk, as the Raft library does.
 *
 * With SERVERS at 4, server 3 starts empty to replace server 2: the log's first entry makes the membership joint, and
 * its second makes it final. Nothing makes a server take a move, so every run in which server 2 is dead is included.
 *
 * -DWITHOUT=NAME takes out one of the rules below, and the check must then fail.
 */
#define NOTHING            0
#define SHUT_GATE          1  /* a copy that has started takes no part until it has asked */
#define ALL_ANSWERS        2  /* it needs an answer from every member */
#define SECOND_PASS        3  /* twice, one pass after the other */
#define SYNCED_ANSWER      4  /* a copy saves its whole log before it answers */
#define SPENT_VOTE         5  /* the vote in the highest term heard counts as given */
#define FLOOR              6  /* no vote for a log below the best position heard */
#define NEWEST_MEMBERS     7  /* the members to ask are those of the best log heard of */
#define NEWCOMERS_ONLY     8  /* only a copy that is no member yet may do with a leader and a majority */
#define KNOWN_CANDIDATE    9  /* the library's pre-vote: a newcomer stands only once a quorum has logged its joining */
#define NOT_WHILE_JOINT   10  /* and only before the change has begun */
#define ASK_LEAVER        11  /* the server that has left is asked until most members have logged the final entry */

#ifndef WITHOUT
#define WITHOUT NOTHING
#endif
#define has(rule) (WITHOUT != rule)

/* spec/check sets SERVERS, ENTRIES (1 or 2), TERMS and RESTARTS. Sets of servers are bits. */
#define bitOf(server) (1 << (server))
#define OLD 7
#define NEW 11
#define REPLACING (SERVERS == 4)
#define count(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1) + (((set) >> 3) & 1))

/* A position is the last entry's term and the log's length, in one number that orders logs. */
#define lengthOf(position) ((position) & 3)
#define current(length) (REPLACING && (length) >= 1 -> NEW : OLD)
#define established(length) (REPLACING && (length) >= 2 -> NEW : OLD)
#define members(length) (current(length) | established(length))
#define isQuorum(set, length) (count((set) & current(length)) >= 2 && count((set) & established(length)) >= 2)

/* On disk. An entry is the term in which it was made. */
byte term[SERVERS];
bit hasVoted[SERVERS];
byte length[SERVERS];
byte entries[SERVERS * 2];
#define entry(server, index) entries[(server) * 2 + (index) - 1]
#define positionOf(server) (length[server] == 0 -> 0 : 4 * entry(server, length[server]) + length[server])

/* In memory. */
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
byte role[SERVERS];
bit lastIsUnsynced[SERVERS];
byte supporters[SERVERS];   /* a candidate's voters, or the followers that have a leader's last entry */
bit isOpen[SERVERS];
byte floorOf[SERVERS];
byte pass[SERVERS];         /* 0 unless it is asking */
byte answered[SERVERS];
byte finalHeard[SERVERS];   /* in this pass, how many of the new members have the final entry, up to 2 */
byte newestHeard[SERVERS];  /* in this pass, its own log included */
byte floorHeard[SERVERS];   /* in both passes, from others */
byte termHeard[SERVERS];
bit leaderHeard[SERVERS];   /* in this pass, and in the highest term */

/* The servers that have ever logged the newcomer's joining, and so may have granted it a pre-vote. */
byte knewNewcomer;

byte restartsLeft = RESTARTS;

/* What only the checks know. */
#define NOBODY SERVERS
byte badDisk = NOBODY;
byte termsLed;
byte committedLength;
byte committed[2];
byte committedInTerm;

hidden byte i;

#define larger(one, other) ((one) > (other) -> (one) : (other))

inline follow(server, newTerm) {
    if
    :: newTerm > term[server] ->
        term[server] = newTerm;
        hasVoted[server] = 0;
        role[server] = FOLLOWER;
        supporters[server] = 0
    :: else
    fi
}

inline truncate(server, newLength) {
    length[server] = newLength;
    entry(server, 1) = (length[server] >= 1 -> entry(server, 1) : 0);
    entry(server, 2) = (length[server] >= 2 -> entry(server, 2) : 0)
}

#define hasFinal(server) (REPLACING && server != 2 && length[server] == 2)

inline beginPass(server, number) {
    pass[server] = number;
    answered[server] = (number == 0 -> 0 : bitOf(server));
    newestHeard[server] = (number == 0 -> 0 : positionOf(server));
    leaderHeard[server] = 0;
    finalHeard[server] = (number != 0 && hasFinal(server));
    floorHeard[server] = (number == 2 -> floorHeard[server] : 0);
    termHeard[server] = (number == 0 -> 0 : larger(term[server], (number == 2 -> termHeard[server] : 0)))
}

/* While no disk is bad, two disks have all that is committed, so that the next may go bad. */
#define hasCommitted(server) (server < SERVERS && length[server % SERVERS] - lastIsUnsynced[server % SERVERS] >= committedLength && \
    entry(server % SERVERS, committedLength) == committed[committedLength - 1])
#define checkCopies assert(badDisk != NOBODY || committedLength == 0 || \
    hasCommitted(0) + hasCommitted(1) + hasCommitted(2) + hasCommitted(3) >= 2)

inline noteRecovery(server) {
    badDisk = (badDisk == server && isOpen[server] && positionOf(server) >= floorOf[server] -> NOBODY : badDisk);
    checkCopies
}

inline restart(keptLength) {
    restartsLeft--;
    truncate(self, keptLength);
    lastIsUnsynced[self] = 0;
    role[self] = FOLLOWER;
    supporters[self] = 0;
    floorOf[self] = 0;
    isOpen[self] = !has(SHUT_GATE);
    beginPass(self, has(SHUT_GATE))
}

inline restartFromOldDisk(keptLength, oldTerm) {
    badDisk = self;
    term[self] = oldTerm;
    hasVoted[self] = 0;
    restart(keptLength)
}

#define mayGoBad (restartsLeft > 0 && (badDisk == NOBODY || badDisk == self))
#define knownLength (has(NEWEST_MEMBERS) -> lengthOf(newestHeard[self]) : length[self])
#define heardFrom(set) (((set) & ~answered[self]) == 0)
#define admitsNewcomer ( \
    (!(established(knownLength) & bitOf(self)) || !has(NEWCOMERS_ONLY)) && \
    (current(knownLength) == established(knownLength) || (!has(NOT_WHILE_JOINT) && heardFrom(current(knownLength)))) && \
    count(answered[self] & established(knownLength)) >= 2 && leaderHeard[self])
#define leaverIsAccountedFor (!REPLACING || knownLength < 2 || finalHeard[self] == 2 || heardFrom(OLD) || !has(ASK_LEAVER))
#define passIsOver ((heardFrom(members(knownLength)) && leaverIsAccountedFor) || admitsNewcomer || (!has(ALL_ANSWERS) && count(answered[self]) >= 2))
#define mayElect(voter, candidate) (isOpen[voter] && (positionOf(candidate) >= floorOf[voter] || !has(FLOOR)))
#define isKnownMember ((members(length[self]) & bitOf(self)) && \
    (self < 3 || isQuorum(knewNewcomer, length[self]) || !has(KNOWN_CANDIDATE)))
#define holdersOfLast (supporters[self] | (lastIsUnsynced[self] -> 0 : bitOf(self)))

proctype Server(byte self) {
end:
    do
    :: d_step { restartsLeft > 0 -> restart(length[self] - lastIsUnsynced[self]) }
    :: d_step { mayGoBad -> restartFromOldDisk(0, 0) }
    :: d_step { mayGoBad && length[self] == 2 -> restartFromOldDisk(1, entry(self, 1)) }
    :: d_step { mayGoBad && length[self] > 0 -> restartFromOldDisk(length[self], entry(self, length[self])) }
    :: d_step { pass[self] == 1 && passIsOver && has(SECOND_PASS) -> beginPass(self, 2) }
    :: d_step {
        pass[self] == 1 + has(SECOND_PASS) && passIsOver ->
        floorOf[self] = floorHeard[self];
        if
        :: !isOpen[self] ->
            follow(self, termHeard[self]);
            hasVoted[self] = hasVoted[self] || has(SPENT_VOTE)
        :: else
        fi;
        isOpen[self] = 1;
        beginPass(self, 0);
        noteRecovery(self)
    }
    /* Below its floor it asks again, since the entry may have vanished. With four servers that is too many states. */
    :: d_step { !REPLACING && pass[self] == 0 && positionOf(self) < floorOf[self] -> beginPass(self, 1) }
    :: d_step {
        role[self] != LEADER && term[self] < TERMS && mayElect(self, self) && isKnownMember ->
        term[self]++;
        hasVoted[self] = 1;
        role[self] = CANDIDATE;
        supporters[self] = bitOf(self)
    }
    :: d_step {
        role[self] == CANDIDATE && isQuorum(supporters[self], length[self]) ->
        /* One leader a term, and it has all that earlier terms committed. */
        assert(!(termsLed & bitOf(term[self])));
        for (i : 1 .. committedLength) {
            assert(term[self] < committedInTerm || entry(self, i) == committed[i - 1])
        }
        termsLed = termsLed | bitOf(term[self]);
        role[self] = LEADER;
        supporters[self] = 0
    }
    /* The second entry follows once the first has committed, as a change of members must. */
    :: d_step {
        role[self] == LEADER && length[self] < ENTRIES && !lastIsUnsynced[self] &&
        (length[self] == 0 || entry(self, 1) == committed[0]) ->
        length[self]++;
        entry(self, length[self]) = term[self];
        lastIsUnsynced[self] = 1;
        knewNewcomer = knewNewcomer | (REPLACING << self);
        supporters[self] = 0
    }
    :: d_step { lastIsUnsynced[self] -> lastIsUnsynced[self] = 0 }
    :: d_step {
        role[self] == LEADER && length[self] > 0 && entry(self, length[self]) == term[self] &&
        isQuorum(holdersOfLast, length[self]) ->
        for (i : 1 .. length[self]) {
            assert(i > committedLength || committed[i - 1] == entry(self, i));
            committed[i - 1] = entry(self, i)
        }
        committedInTerm = (length[self] > committedLength -> term[self] : committedInTerm);
        committedLength = larger(committedLength, length[self]);
        checkCopies
    }
    od
}

#define isBehind (length[self] > 0 && entry(peer, length[self]) != entry(self, length[self]))

/* What one server asks of another. */
proctype Calls(byte self, peer) {
end:
    do
    :: d_step {
        pass[self] > 0 && !(answered[self] & bitOf(peer)) ->
        lastIsUnsynced[peer] = lastIsUnsynced[peer] && !has(SYNCED_ANSWER);
        i = length[peer] - lastIsUnsynced[peer];
        i = (i == 0 -> 0 : 4 * entry(peer, i) + i);
        answered[self] = answered[self] | bitOf(peer);
        newestHeard[self] = larger(newestHeard[self], i);
        finalHeard[self] = finalHeard[self] + (finalHeard[self] < 2 && hasFinal(peer));
        floorHeard[self] = larger(floorHeard[self], i);
        leaderHeard[self] = REPLACING + !has(NEWCOMERS_ONLY) > 0 &&
            ((leaderHeard[self] && term[peer] <= termHeard[self]) || (role[peer] == LEADER && term[peer] >= termHeard[self]));
        termHeard[self] = larger(termHeard[self], term[peer])
    }
    :: d_step {
        role[self] == CANDIDATE && mayElect(peer, self) && positionOf(self) >= positionOf(peer) &&
        (term[self] > term[peer] || (term[self] == term[peer] && !hasVoted[peer])) ->
        follow(peer, term[self]);
        hasVoted[peer] = 1;
        supporters[self] = supporters[self] | bitOf(peer)
    }
    :: d_step {
        role[self] == LEADER && length[self] > 0 && isOpen[peer] && term[self] >= term[peer] ->
        follow(peer, term[self]);
        role[peer] = FOLLOWER;
        supporters[peer] = 0;
        if
        :: isBehind ->
            length[peer] = length[self];
            entry(peer, 1) = entry(self, 1);
            entry(peer, 2) = entry(self, 2)
        :: else
        fi;
        lastIsUnsynced[peer] = 0;
        knewNewcomer = knewNewcomer | (REPLACING << peer);
        supporters[self] = supporters[self] | bitOf(peer);
        noteRecovery(peer)
    }
    od
}

/* Server 0 leads term 1. The newcomer has passed its gate, and passes it again if it restarts. */
init {
    byte server, peer;
    atomic {
        for (server : 0 .. SERVERS - 1) {
            isOpen[server] = 1;
            term[server] = 1;
            hasVoted[server] = 1;
            run Server(server);
            for (peer : 0 .. SERVERS - 1) {
                if
                :: peer != server -> run Calls(server, peer)
                :: else
                fi
            }
        }
        role[0] = LEADER;
        termsLed = bitOf(1)
    }
}

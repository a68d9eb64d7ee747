<?php
// See stomp_clients_test.py.
[, $host, $port, $name, $count] = $argv;
$link = new Stomp("tcp://$host:$port", '', '', ['client-id' => $name]);
$link->setReadTimeout(600);
$link->subscribe("/topic/$name", ['ack' => 'client', 'activemq.subscriptionName' => 'inbox']);
for ($n = 0; $n < $count; ++$n) {
    $frame = $link->readFrame() or exit(1);
    echo bin2hex($frame->body ?? ''), "\n";
    $link->ack($frame) or exit(1);
}
$link->send('/topic/done', $name, ['receipt' => 'sent']) or exit(1);

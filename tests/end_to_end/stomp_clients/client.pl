# See stomp_clients_test.py.
use strict;
use warnings;
use Net::Stomp;

my ($host, $port, $name, $count) = @ARGV;
my $link = Net::Stomp->new({hostname => $host, port => $port, ssl => !!$ENV{WEIR_PASSCODE},
                            ssl_options => {SSL_ca_file => $ENV{WEIR_CA}}});
$link->connect({'client-id' => $name, login => 'any', passcode => $ENV{WEIR_PASSCODE}});
$link->session_id or die 'CONNECTED has no session';
$link->subscribe({destination => "/topic/$name", ack => 'client', 'activemq.subscriptionName' => 'inbox',
                  'activemq.prefetchSize' => 1});
for (1 .. $count) {
    my $frame = $link->receive_frame;
    print unpack('H*', $frame->body), "\n";
    $link->ack({frame => $frame});
}
$link->send_with_receipt({destination => '/topic/done', body => $name}) or die 'no RECEIPT';
$link->disconnect;
